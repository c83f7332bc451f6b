package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.sort.PaddedBytes;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes those entries of some files that lie in the gaps of a {@link RunPatch}, under their ordinals in its run. */
public final class GapWriter {
    private static final long BUFFER_BYTES = 64 << 20;
    private static final int OVERHEAD_BYTES_PER_ENTRY = 56;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final IndexSpec index;
    private final List<RunPatch.Gap> gaps;
    private final RowMask leftOut;
    private final long[] fromHashes;
    private final long[] toHashes;
    private final List<Cut> buffer = new ArrayList<>();
    private long bufferedBytes;
    private long ordinal;

    public GapWriter(
            ObjectStore store, Scheduler scheduler, IndexSpec index, List<RunPatch.Gap> gaps, RowMask leftOut) {
        this.leftOut = leftOut;
        this.store = store;
        this.scheduler = scheduler;
        this.index = index;
        this.gaps = gaps;
        this.fromHashes =
                gaps.stream().mapToLong(gap -> HashCuts.hash(gap.from())).toArray();
        this.toHashes = gaps.stream().mapToLong(gap -> HashCuts.hash(gap.to())).toArray();
    }

    /**
     * Returns shards that may overlap, and are only to be merged.
     *
     * @param starts the ordinal of each file's first row; they ascend
     */
    public List<Shard> write(
            ParquetFiles parquet, List<ParquetSource> files, long[] starts, Supplier<String> newLocation) {
        ReadAhead scans = new ReadAhead(scheduler, store.distance(), files, file -> index.entries(parquet.open(file)));
        try (ShardWriter shards = new ShardWriter(
                new KeptPieces(store, 0), scheduler, newLocation, index.layout(), RunLimits.DEFAULT, RunUse.FINAL)) {
            for (int file = 0; file < starts.length; file++) {
                ordinal = starts[file];
                scans.next().run(keys -> {
                    scheduler.giveWay();
                    add(keys);
                    if (bufferedBytes > BUFFER_BYTES) {
                        spill(shards);
                    }
                });
                if (ordinal - starts[file] != files.get(file).rows()) {
                    throw new DamagedObjectException(
                            files.get(file).location(),
                            "it has " + (ordinal - starts[file]) + " rows, not "
                                    + files.get(file).rows());
                }
            }
            spill(shards);
            return shards.shards();
        }
    }

    private void add(KeyBatch keys) {
        long first = ordinal;
        for (int key = 0; key < keys.count(); key++) {
            ordinal = first + keys.rowOf(key);
            int start = keys.offsets()[key];
            int end = keys.offsets()[key + 1];
            Cut entry = index.layout() == Layout.HASH
                    ? nearAGap(KeyHash.of(keys.bytes(), start, end))
                    : nearAGap(keys.bytes(), start, end);
            if (entry != null && inAGap(entry) && !leftOut.contains(ordinal)) {
                buffer.add(entry);
                bufferedBytes += OVERHEAD_BYTES_PER_ENTRY + entry.key().length;
            }
        }
        ordinal = first + keys.rows();
    }

    /** Nearly all rows are far from every gap, and make no object. */
    private @Nullable Cut nearAGap(long hash) {
        int gap = Search.first(0, toHashes.length, i -> toHashes[i] >= hash);
        return gap < gaps.size() && fromHashes[gap] <= hash ? HashCuts.cut(hash, ordinal) : null;
    }

    private @Nullable Cut nearAGap(byte[] bytes, int start, int end) {
        int gap = Search.first(0, gaps.size(), i -> compare(gaps.get(i).to(), bytes, start, end) >= 0);
        return gap < gaps.size() && compare(gaps.get(gap).from(), bytes, start, end) <= 0
                ? new Cut(Arrays.copyOfRange(bytes, start, end), ordinal)
                : null;
    }

    private static int compare(Cut cut, byte[] bytes, int start, int end) {
        return Arrays.compareUnsigned(cut.key(), 0, cut.key().length, bytes, start, end);
    }

    private boolean inAGap(Cut entry) {
        int gap = Search.first(0, gaps.size(), i -> gaps.get(i).to().compareTo(entry) > 0);
        return gap < gaps.size() && gaps.get(gap).from().compareTo(entry) <= 0;
    }

    private void spill(ShardWriter shards) {
        Collections.sort(buffer);
        BlockEncoder encoder = shards.encoder();
        for (Cut entry : buffer) {
            if (encoder instanceof HashEncoder hashed) {
                hashed.reserve(Integer.MAX_VALUE);
                hashed.hashes[hashed.size] = HashCuts.hash(entry);
                hashed.ordinals[hashed.size] = entry.ordinal();
                hashed.filled(1);
            } else if (encoder instanceof SortedEncoder sorted) {
                sorted.key(Arrays.copyOf(entry.key(), entry.key().length + PaddedBytes.PADDING), 0, entry.key().length);
                sorted.add(new long[] {entry.ordinal()}, 0, 1);
            }
        }
        encoder.finish();
        shards.endShard();
        buffer.clear();
        bufferedBytes = 0;
    }
}
