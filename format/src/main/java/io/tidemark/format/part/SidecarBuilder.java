package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.PartEntries;
import io.tidemark.format.run.RunBuilder;
import io.tidemark.format.run.UnsortedShard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Computes a part's record keys and index entries. */
final class SidecarBuilder {
    /** Waking a thread can take longer than sorting fewer. */
    private static final int ROWS_WORTH_A_THREAD = 32_768;

    private static final long MAX_KEY_BYTES = 256L << 20;
    /** For the entries of all covering indexes and those on lists. A client has no account, and writes a few parts at once. */
    private static final long MOST_MULTIPLIED_BYTES = Math.min(768L << 20, Heap.OF_PROCESS.sizeOf(HeapAccount.BULK));

    private record Section(long id, Supplier<byte[]> finish) {}

    private final List<Column> input;
    private final List<Section> sections = new ArrayList<>();
    /** Sections on the same terms share one encoding. */
    private final Map<IndexTerms, Keys> keysByTerms = new LinkedHashMap<>();

    private final KeySetBuilder keySet = new KeySetBuilder();
    private final List<Long> recordKeyIndexes = new ArrayList<>();
    private final Map<Long, PartEntries> otherIndexes = new LinkedHashMap<>();
    private final Map<Long, MultipliedEntries> multiplied = new LinkedHashMap<>();
    private int rows;

    SidecarBuilder(TableSpec table, PartKind kind, List<Column> input) {
        this.input = input;
        if (table.schema().keyed()) {
            addSection(
                    kind == PartKind.UPDATES ? Sidecar.KEYS_OF_UPDATES : Sidecar.KEYS,
                    IndexTerms.of(table.schema().keyColumns()),
                    kind == PartKind.DELETES ? keySet::addDeleted : keySet::add,
                    keySet::finish);
        }
        for (IndexSpec index : kind == PartKind.ROWS ? table.indexes() : List.<IndexSpec>of()) {
            if (table.hashesRecordKey(index)) {
                recordKeyIndexes.add(index.id());
            } else if (index.covering() || index.terms().ofElements()) {
                multiplied.put(Sidecar.sectionOf(index), new MultipliedEntries(index, input));
            } else {
                PartEntries entries = new PartEntries(index.layout());
                otherIndexes.put(Sidecar.sectionOf(index), entries);
                addSection(Sidecar.sectionOf(index), index.terms(), entries::add, entries::finish);
            }
        }
    }

    void add(List<Object[]> batch) {
        rows += batch.size();
        keysByTerms.values().forEach(keys -> keys.add(batch));
        for (MultipliedEntries entries : multiplied.values()) {
            long heldBytes = multiplied.values().stream()
                    .mapToLong(MultipliedEntries::heldBytes)
                    .sum();
            entries.add(batch, MOST_MULTIPLIED_BYTES - heldBytes);
        }
    }

    /** Encodes the sections, of which a part with no rows has none. The result does not name a data file yet. */
    Sidecar finish(Scheduler scheduler) {
        multiplied.forEach((id, ofIndex) -> ofIndex.collected().ifPresent(entries -> {
            otherIndexes.put(id, entries);
            sections.add(new Section(id, entries::finish));
        }));
        Set<Long> unsorted = new TreeSet<>();
        otherIndexes.forEach((id, entries) -> {
            if (!entries.sorted()) {
                unsorted.add(id);
            }
        });
        if (rows <= UnsortedShard.MOST_ROWS) {
            unsorted.addAll(recordKeyIndexes);
        } else {
            recordKeyIndexes.forEach(id -> sections.add(new Section(id, this::sortHashes)));
        }
        List<Section> all = rows == 0 ? List.of() : sections;
        List<byte[]> encoded = scheduler.map(
                all, 1 + rows / ROWS_WORTH_A_THREAD, section -> section.finish().get());
        Map<Long, byte[]> byId = new LinkedHashMap<>();
        for (int i = 0; i < all.size(); i++) {
            long id = all.get(i).id();
            byId.put(id == Sidecar.KEYS && keySet.digested() ? Sidecar.DIGESTED_KEYS : id, encoded.get(i));
        }
        return new Sidecar(rows, 0, 0, byId, rows == 0 ? Set.of() : unsorted);
    }

    private byte[] sortHashes() {
        RunBuilder run = new RunBuilder(Layout.HASH);
        run.addHashes(keySet.hashes());
        return run.finish().bytes();
    }

    private void addSection(long id, IndexTerms terms, Consumer<KeyBatch> sink, Supplier<byte[]> finish) {
        sections.add(new Section(id, finish));
        keysByTerms.computeIfAbsent(terms, Keys::new).sinks.add(sink);
    }

    private final class Keys {
        private final RowKeys keys;
        private final List<Consumer<KeyBatch>> sinks = new ArrayList<>();
        private long keyBytes;

        Keys(IndexTerms terms) {
            this.keys = new RowKeys(input, terms, new KeyBuffer());
        }

        void add(List<Object[]> batch) {
            KeyBatch encoded = keys.encode(batch);
            keyBytes += encoded.offsets()[encoded.count()];
            if (keyBytes > MAX_KEY_BYTES) {
                throw ErrorCode.TOO_LARGE.error("Cannot write a part with more than " + (MAX_KEY_BYTES >> 20)
                        + " MiB of keys for one index. Split its rows over several parts.");
            }
            sinks.forEach(sink -> sink.accept(encoded));
        }
    }
}
