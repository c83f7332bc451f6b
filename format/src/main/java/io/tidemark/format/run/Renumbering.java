package io.tidemark.format.run;

import java.util.stream.LongStream;

/**
 * Maps the ordinals of one input of a merge to those of the merged run. The mapping keeps their order.
 *
 * @param base the merged ordinal of the input's first kept row
 * @param starts the first ordinal of each stretch of rows, which are kept and dropped by turns, and then the row count;
 *     the first stretch is kept, and may be empty
 * @param droppedBefore for each stretch, how many rows before it are dropped
 */
public record Renumbering(long base, long[] starts, long[] droppedBefore) {
    static Renumbering unchanged(long rows) {
        return new Renumbering(0, new long[] {0, rows}, new long[] {0});
    }

    /** The merged run has about this many rows, or more. */
    long end() {
        return base + rows();
    }

    static Renumbering of(Run run, long base) {
        LongStream.Builder starts = LongStream.builder().add(0);
        LongStream.Builder droppedBefore = LongStream.builder().add(0);
        boolean dropping = false;
        long ordinal = 0;
        long dropped = 0;
        for (int file = 0; file < run.fileIds().length; file++) {
            if (dropping != (run.fileIds()[file] == Run.DROPPED)) {
                dropping = !dropping;
                starts.add(ordinal);
                droppedBefore.add(dropped);
            }
            ordinal += run.fileRows()[file];
            dropped += dropping ? run.fileRows()[file] : 0;
        }
        return new Renumbering(
                base,
                starts.add(ordinal).build().toArray(),
                droppedBefore.build().toArray());
    }

    /** The place of an input's cut in the merged order; a dropped row stands for the next kept one. */
    Cut toMerged(Cut cut) {
        long ordinal = Math.max(0, Math.min(cut.ordinal(), rows()));
        int stretch = stretchOf(ordinal);
        return new Cut(cut.key(), base + (kept(stretch) ? ordinal : starts[stretch]) - droppedBefore[stretch]);
    }

    /** Renumbers a block's entries and removes the dropped ones. */
    void apply(Block block, ShardReader shard) {
        long[] ordinals = block.ordinals;
        long rows = rows();
        for (int i = 0; i < block.size; i++) {
            if (Long.compareUnsigned(ordinals[i], rows) >= 0) {
                throw shard.noSuchRow(ordinals[i]);
            }
        }
        if (droppedBefore.length == 1) {
            for (int i = 0; i < block.size; i++) {
                ordinals[i] += base;
            }
            return;
        }
        for (int i = 0; i < block.size; i++) {
            int stretch = stretchOf(ordinals[i]);
            ordinals[i] = kept(stretch) ? base + ordinals[i] - droppedBefore[stretch] : -1;
        }
        block.removeDropped();
    }

    private long rows() {
        return starts[starts.length - 1];
    }

    private int stretchOf(long ordinal) {
        return Search.lastAtMost(starts, 0, droppedBefore.length, ordinal);
    }

    private static boolean kept(int stretch) {
        return stretch % 2 == 0;
    }
}
