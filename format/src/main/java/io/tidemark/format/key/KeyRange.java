package io.tidemark.format.key;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encoded keys from {@code from}, inclusive, to {@code to}, exclusive, or to the end if that is null. */
public record KeyRange(byte[] from, byte @Nullable [] to) {
    public static KeyRange exactly(byte[] key) {
        return new KeyRange(key, Arrays.copyOf(key, key.length + 1));
    }

    public static KeyRange startingWith(byte[] prefix) {
        return new KeyRange(prefix, after(prefix));
    }

    public boolean contains(byte[] bytes, int start, int end) {
        return Arrays.compareUnsigned(bytes, start, end, from, 0, from.length) >= 0
                && (to == null || Arrays.compareUnsigned(bytes, start, end, to, 0, to.length) < 0);
    }

    public boolean encloses(KeyRange other) {
        return Arrays.compareUnsigned(from, other.from) <= 0
                && (to == null || (other.to != null && Arrays.compareUnsigned(other.to, to) <= 0));
    }

    /** The first key after all those that start with the prefix, or null if there is none. */
    private static byte @Nullable [] after(byte[] prefix) {
        for (int i = prefix.length - 1; i >= 0; i--) {
            if (prefix[i] != (byte) 0xFF) {
                byte[] next = Arrays.copyOf(prefix, i + 1);
                next[i]++;
                return next;
            }
        }
        return null;
    }
}
