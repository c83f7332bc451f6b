package io.tidemark.store.cache;

import io.tidemark.store.Excerpt;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of the equal blocks into which a cache divides an extent. The last may be shorter. */
record BlockId(Slice extent, @Nullable String etag, long number) {
    static final int BYTES = 1 << 20;

    /** The blocks that a part of the excerpt touches. */
    static List<BlockId> under(Excerpt excerpt, Slice part) {
        long start = part.offset() - excerpt.extent().offset();
        List<BlockId> blocks = new ArrayList<>();
        for (long number = start / BYTES; number * BYTES < start + part.length(); number++) {
            blocks.add(new BlockId(excerpt.extent(), excerpt.etag(), number));
        }
        return blocks;
    }

    Slice slice() {
        return extent.slice(number * BYTES, Math.min(BYTES, extent.length() - number * BYTES));
    }
}
