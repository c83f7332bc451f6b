package io.tidemark.format.key;

import io.tidemark.core.ErrorCode;

/** The limit on keys that are stored whole, many to a block: record keys, and those of sorted indexes. */
public final class KeyLimit {
    public static final int MAX_BYTES = 64 << 10;

    private KeyLimit() {}

    public static KeyBatch check(KeyBatch keys) {
        if (longest(keys) > MAX_BYTES) {
            throw ErrorCode.TOO_LARGE.error("Cannot write a key of " + longest(keys)
                    + " bytes. Record keys and those of sorted indexes may have " + MAX_BYTES
                    + ". A hash index takes any length.");
        }
        return keys;
    }

    public static int longest(KeyBatch keys) {
        int[] offsets = keys.offsets();
        int longest = 0;
        for (int i = 0; i < keys.count(); i++) {
            longest = Math.max(longest, offsets[i + 1] - offsets[i]);
        }
        return longest;
    }
}
