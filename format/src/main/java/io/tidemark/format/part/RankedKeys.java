package io.tidemark.format.part;

import io.tidemark.format.tail.HeldKeySet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether each write of a part is newer than its key's row.
 *
 * @param digests two halves for each key
 * @param held null for a large key set
 */
@SuppressWarnings("ArrayRecordComponent")
public record RankedKeys(
        long[] digests, Ranks ranks, @Nullable HeldKeySet held) {
    private static final int MOST_HELD_BYTES = 1 << 20;

    /** {@code keySet} is all the stored bytes. */
    public static RankedKeys of(KeysRef keys, byte[] keySet, Supplier<Ranks> ranks) {
        HeldKeySet held = new HeldKeySet(keys, keySet);
        return new RankedKeys(held.digests(), ranks.get(), keySet.length <= MOST_HELD_BYTES ? held : null);
    }
}
