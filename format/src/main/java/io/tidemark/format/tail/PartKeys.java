package io.tidemark.format.tail;

import io.tidemark.core.Origin;
import io.tidemark.core.Since;
import io.tidemark.format.part.KeysRef;
import org.jspecify.annotations.Nullable;

/**
 * The key set of part number {@code part} of the commit at {@code instant}.
 *
 * @param ignored the writes that came after a newer one of their key. They supersede nothing, and their rows were never live.
 */
public record PartKeys(
        long instant,
        int part,
        KeysRef keys,
        @Since(6) @Nullable Positions ignored) implements Origin {
    public PartKeys(long instant, int part, KeysRef keys) {
        this(instant, part, keys, null);
    }
}
