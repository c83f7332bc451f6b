package io.tidemark.format.run;

import org.jspecify.annotations.Nullable;

/**
 * The sizes that bound memory. Tests shrink them, to reach every boundary with few rows.
 *
 * @param sortBytes for rows that wait to be sorted; more rows than fit are sorted in parts
 * @param mergeReadBytes for the bytes of all of a merge's inputs; more than fit are read in turns
 * @param blockEntries of the sorted layout; a hash block holds half as many
 * @param wholeShardBytes up to this size a shard is read and cached in one piece
 * @param writeBytes for one write to the store
 * @param shape set if entries are to be stored by field
 */
record RunLimits(
        long sortBytes,
        int mergeReadBytes,
        int blockEntries,
        int shardBlocks,
        int wholeShardBytes,
        int writeBytes,
        @Nullable EntryShape shape) {
    static final RunLimits DEFAULT = new RunLimits(400L << 20, 64 << 20, Block.MAX_ENTRIES, 16_384, 512 << 10, 1 << 20);

    RunLimits(
            long sortBytes,
            int mergeReadBytes,
            int blockEntries,
            int shardBlocks,
            int wholeShardBytes,
            int writeBytes) {
        this(sortBytes, mergeReadBytes, blockEntries, shardBlocks, wholeShardBytes, writeBytes, null);
    }

    RunLimits withBlockEntries(int entries) {
        return new RunLimits(sortBytes, mergeReadBytes, entries, shardBlocks, wholeShardBytes, writeBytes, shape);
    }

    RunLimits with(@Nullable EntryShape fields) {
        return new RunLimits(sortBytes, mergeReadBytes, blockEntries, shardBlocks, wholeShardBytes, writeBytes, fields);
    }

    /** A merge reads only a few blocks of each such piece, and wastes one on average. Each write becomes a file on the worker's disk. */
    RunLimits forLargeBackfill() {
        return new RunLimits(
                sortBytes,
                mergeReadBytes,
                Math.max(2, blockEntries / 4),
                2 * shardBlocks,
                wholeShardBytes,
                8 * writeBytes,
                shape);
    }
}
