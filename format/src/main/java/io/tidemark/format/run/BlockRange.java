package io.tidemark.format.run;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The blocks of a shard from one up to another. */
record BlockRange(int from, int to) {
    /** Those that can hold entries from one cut of the merged run up to another, or to the end. */
    static BlockRange of(Directory directory, Renumbering renumbering, Cut from, @Nullable Cut to) {
        int blocks = directory.blocks();
        IntFunction<Cut> floors = block -> renumbering.toMerged(directory.floor(block));
        if (floors.apply(blocks).compareTo(from) < 0) {
            return new BlockRange(blocks, blocks);
        }
        int first =
                Math.max(0, Search.first(0, blocks, block -> floors.apply(block).compareTo(from) > 0) - 1);
        return new BlockRange(
                first,
                Search.first(
                        first,
                        blocks,
                        block -> to != null && floors.apply(block).compareTo(to) >= 0));
    }
}
