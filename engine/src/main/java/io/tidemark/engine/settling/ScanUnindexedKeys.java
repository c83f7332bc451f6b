package io.tidemark.engine.settling;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.CacheKey;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the record-key index where it does not cover some files: reads their keys, and divides by hash those
 * that a write of the round may have. Each is a row of {@link DigestRows}: the hash, the address and the digest.
 *
 * @param keys how many writes there are at most
 * @param hashed as for {@link ShuffleKeys}
 */
@JsonTypeName("SiftFiles")
public record ScanUnindexedKeys(
        List<Column> keyColumns,
        List<DataFile> files,
        ShuffledRows writes,
        long keys,
        int ranges,
        Output output,
        @Since(6) @Nullable KeyPart hashed)
        implements StorageTask<ShuffledRows>, WritingTask<ShuffledRows> {
    private static final int PARALLEL_READS = 8;
    private static final int MOST_ROWS_HELD = 1 << 19;

    /** Every task of a round brings the same writes. */
    private record FilterKey(Slice origin) implements CacheKey {}

    @Override
    public ShuffledRows run(Storage node) {
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        // Most keys have about one row.
        return ShuffledRows.inTurn(node, Math.min(Math.min(rows, keys), MOST_ROWS_HELD), () -> siftAll(node));
    }

    private ShuffledRows siftAll(Storage node) {
        return node.cache()
                .forJobs()
                .with(new FilterKey(writes.objects().getFirst().getFirst()), () -> filter(node), filter -> {
                    Found found = new Found(node);
                    node.scheduler().map(files, PARALLEL_READS, file -> sift(node, file, filter, found));
                    return found.finish();
                });
    }

    @Override
    public Stream<Slice> outputsIn(ShuffledRows found) {
        return found.slices();
    }

    @Override
    public Class<ShuffledRows> resultType() {
        return ShuffledRows.class;
    }

    private HashFilter filter(Storage node) {
        HashFilter filter = new HashFilter(keys, KeyHash.BITS);
        node.scheduler().map(writes.objects(), PARALLEL_READS, slices -> {
            for (DigestRows some : ShuffledRows.readAll(slices, node)) {
                synchronized (filter) {
                    IntStream.range(0, some.size()).forEach(write -> filter.add(some.key(write)));
                }
            }
            return slices;
        });
        return filter;
    }

    private DataFile sift(Storage node, DataFile file, HashFilter filter, Found found) {
        int[] rowsBefore = {0};
        node.parquet().open(file.source()).readKeys(keyColumns, batch -> {
            node.scheduler().giveWay();
            DigestRows passed = new DigestRows();
            int[] offsets = batch.offsets();
            IntToLongFunction hashOf = row -> hashed == null
                    ? KeyHash.of(batch.bytes(), offsets[row], offsets[row + 1])
                    : hashed.hashOf(batch.bytes(), offsets[row], offsets[row + 1]);
            int[] rows = hashed == null
                    ? KeyHash.passing(batch, filter::mayContain)
                    : IntStream.range(0, batch.count())
                            .filter(row -> filter.mayContain(hashOf.applyAsLong(row)))
                            .toArray();
            for (int row : rows) {
                passed.add(
                        hashOf.applyAsLong(row),
                        Address.of(file.id(), rowsBefore[0] + row),
                        KeyDigest.of(batch.bytes(), offsets[row], offsets[row + 1]));
            }
            found.add(passed);
            rowsBefore[0] += batch.count();
        });
        return file;
    }

    /** The rows that passed, written whenever there are many. */
    private final class Found {
        private final Storage node;
        private final Queue<ShuffledRows> written = new ConcurrentLinkedQueue<>();
        private DigestRows held = new DigestRows();

        Found(Storage node) {
            this.node = node;
        }

        void add(DigestRows rows) {
            DigestRows full;
            synchronized (this) {
                held.addAll(rows);
                if (held.size() < MOST_ROWS_HELD) {
                    return;
                }
                full = held;
                held = new DigestRows();
            }
            written.add(ShuffledRows.write(full.sorted(), ranges, node, output));
        }

        ShuffledRows finish() {
            written.add(ShuffledRows.write(held.sorted(), ranges, node, output));
            return ShuffledRows.join(written.stream());
        }
    }
}
