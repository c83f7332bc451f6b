package io.tidemark.format.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encoded keys from {@code from}, inclusive, to {@code to}, exclusive, or to the end if that is null. */
public record KeyRange(byte[] from, byte @Nullable [] to) {
    public static KeyRange exactly(byte[] key) {
        return new KeyRange(key, Arrays.copyOf(key, key.length + 1));
    }

    public boolean contains(byte[] bytes, int start, int end) {
        return Arrays.compareUnsigned(bytes, start, end, from, 0, from.length) >= 0
                && (to == null || Arrays.compareUnsigned(bytes, start, end, to, 0, to.length) < 0);
    }
}
