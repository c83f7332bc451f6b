package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunBuilder;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Computes a part's record keys and index entries on other threads, while the caller encodes the data file. */
final class SidecarBuilder {
    private static final int BATCH_ROWS = 512;
    private static final int MAX_WAITING_ROWS = 16_384;
    private static final int ROWS_WORTH_A_THREAD = 32_768;
    private static final long MAX_KEY_BYTES = 256L << 20;

    private final Scheduler scheduler;
    private final List<Column> input;
    private final CompletableFuture<List<Section>> sections;
    private CompletableFuture<?> running;
    private List<Object[]> waiting = new ArrayList<>();
    private int rows;

    SidecarBuilder(Scheduler scheduler, CompletableFuture<TableSpec> table, PartKind kind, List<Column> input) {
        this.scheduler = scheduler;
        this.input = input;
        this.sections = table.thenApply(spec -> sectionsOf(spec, kind));
        this.running = sections;
    }

    /** Keeps the row until a later batch, so it must not change. */
    void add(Object[] row) {
        waiting.add(row);
        rows++;
        if (waiting.size() >= MAX_WAITING_ROWS || (waiting.size() >= BATCH_ROWS && running.isDone())) {
            List<Object[]> batch = takeBatch();
            running = scheduler.start(() -> scheduler.await(sections).forEach(section -> section.add(batch)));
        }
    }

    /** Sorts and encodes the sections, side by side, and returns them by id. */
    Map<Long, byte[]> finish() {
        List<Object[]> batch = takeBatch();
        List<Section> all = scheduler.await(sections);
        List<byte[]> encoded = scheduler.map(all, 1 + rows / ROWS_WORTH_A_THREAD, section -> {
            section.add(batch);
            return section.finish.get();
        });
        Map<Long, byte[]> byId = new LinkedHashMap<>();
        for (int i = 0; i < all.size(); i++) {
            byId.put(all.get(i).id, encoded.get(i));
        }
        return byId;
    }

    private List<Object[]> takeBatch() {
        scheduler.await(running);
        List<Object[]> batch = waiting;
        waiting = new ArrayList<>();
        return batch;
    }

    private List<Section> sectionsOf(TableSpec table, PartKind kind) {
        List<Section> all = new ArrayList<>();
        if (table.schema().keyed()) {
            KeySetBuilder keys = new KeySetBuilder();
            all.add(new Section(Sidecar.KEYS, table.schema().keyColumns(), keys::add, keys::finish));
        }
        if (kind == PartKind.ROWS) {
            for (IndexSpec index : table.indexes()) {
                RunBuilder run = new RunBuilder(index.layout());
                all.add(new Section(
                        index.id(),
                        index.columns(),
                        run::add,
                        () -> run.finish().bytes()));
            }
        }
        return all;
    }

    private final class Section {
        private final long id;
        private final int[] positions;
        private final KeyBatchBuilder keys;
        private final Consumer<KeyBatch> sink;
        private final Supplier<byte[]> finish;
        private long keyBytes;

        Section(long id, List<Column> columns, Consumer<KeyBatch> sink, Supplier<byte[]> finish) {
            List<Integer> inputIds = input.stream().map(Column::id).toList();
            this.id = id;
            this.positions = columns.stream()
                    .mapToInt(column -> inputIds.indexOf(column.id()))
                    .toArray();
            this.keys = new KeyBatchBuilder(columns, columns);
            this.sink = sink;
            this.finish = finish;
        }

        void add(List<Object[]> rows) {
            Object[] values = new Object[positions.length];
            keys.clear();
            for (Object[] row : rows) {
                for (int i = 0; i < positions.length; i++) {
                    // A column that was added after the writer began is null in its files.
                    values[i] = positions[i] < 0 ? null : row[positions[i]];
                }
                keys.add(values);
            }
            KeyBatch batch = keys.batch();
            keyBytes += batch.offsets()[batch.count()];
            if (keyBytes > MAX_KEY_BYTES) {
                throw ErrorCode.TOO_LARGE.error("Cannot write a part with more than " + (MAX_KEY_BYTES >> 20)
                        + " MiB of keys for one index. Split its rows over several parts.");
            }
            sink.accept(batch);
        }
    }
}
