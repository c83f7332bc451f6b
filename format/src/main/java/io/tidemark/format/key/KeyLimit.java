package io.tidemark.format.key;

import io.tidemark.core.ErrorCode;

/** The limit on keys that are stored whole, many to a block: record keys, and those of sorted indexes. */
public final class KeyLimit {
    public static final int MAX_BYTES = 64 << 10;

    private KeyLimit() {}

    public static KeyBatch check(KeyBatch keys) {
        int[] offsets = keys.offsets();
        for (int i = 0; i < keys.count(); i++) {
            if (offsets[i + 1] - offsets[i] > MAX_BYTES) {
                throw ErrorCode.TOO_LARGE.error("Cannot write a key of " + (offsets[i + 1] - offsets[i])
                        + " bytes. Record keys and those of sorted indexes may have " + MAX_BYTES
                        + ". A hash index takes any length.");
            }
        }
        return keys;
    }
}
