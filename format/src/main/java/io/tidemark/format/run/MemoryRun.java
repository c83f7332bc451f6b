package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one file, in shards that are never stored. A {@link RunReader} searches them. */
public final class MemoryRun {
    /** A lookup decodes a block of each of many such runs, and no request is saved by a large one. */
    private static final RunLimits LIMITS = RunLimits.DEFAULT.withBlockEntries(256);

    /** What is sorted at once, which bounds the memory that making a run takes beside the run. */
    private static final int UNSORTED_BYTES = 8 << 20;

    private static final int SORTER_BYTES_PER_ENTRY = 32;

    final Layout layout;
    final List<ShardReader> shards;
    private final int rows;

    private MemoryRun(Layout layout, List<ShardReader> shards, int rows) {
        this.layout = layout;
        this.shards = shards;
        this.rows = rows;
    }

    /**
     * The run, and what each of so many builders holds while it sorts, which is twice its unsorted entries.
     *
     * @param keyBytes of all the rows
     */
    public static long likelyBytesToMake(long rows, long runBytes, long keyBytes, int builders) {
        return runBytes + 2 * Math.min(rows * SORTER_BYTES_PER_ENTRY + keyBytes, (long) builders * UNSORTED_BYTES);
    }

    Run of(long fileId) {
        return new Run(new long[] {fileId}, new int[] {rows}, List.of());
    }

    /** @param stretches of one file, in order and with no gap */
    public static MemoryRun joining(List<MemoryRun> stretches) {
        MemoryRun last = stretches.get(stretches.size() - 1);
        return new MemoryRun(
                last.layout,
                stretches.stream().flatMap(run -> run.shards.stream()).toList(),
                last.rows);
    }

    public long heapBytes() {
        return shards.stream().mapToLong(ShardReader::memoryBytes).sum();
    }

    /** Takes the entries of a file, or of a stretch of it, in row order. */
    public static final class Builder {
        private final Layout layout;
        private final String location;
        private final List<ShardReader> shards = new ArrayList<>();
        private @Nullable RunBuilder open;
        private long openBytes;
        private long sortedBytes;
        private int rows;

        /** @param location of the file, for errors */
        public Builder(Layout layout, String location, int firstRow) {
            this.rows = firstRow;
            this.layout = layout;
            this.location = location;
        }

        public void add(KeyBatch keys) {
            if (keys.count() > 0 && open == null) {
                open = new RunBuilder(layout, LIMITS, rows);
            }
            if (open != null) {
                open.add(keys);
                openBytes += (long) SORTER_BYTES_PER_ENTRY * keys.count()
                        + (keys.count() == 0 ? 0 : keys.offsets()[keys.count()] - keys.offsets()[0]);
            }
            rows += keys.rows();
            if (openBytes >= UNSORTED_BYTES) {
                endShard();
            }
        }

        public long sortedBytes() {
            return sortedBytes;
        }

        public long unsortedBytes() {
            return openBytes;
        }

        public MemoryRun finish() {
            endShard();
            return new MemoryRun(layout, List.copyOf(shards), rows);
        }

        private void endShard() {
            if (open != null) {
                byte[] bytes = open.finish().bytes();
                shards.add(ShardReader.ofBytes(bytes, new Slice(location, 0, bytes.length)));
                sortedBytes += bytes.length;
            }
            open = null;
            openBytes = 0;
        }
    }
}
