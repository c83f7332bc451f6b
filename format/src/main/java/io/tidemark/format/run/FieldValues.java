package io.tidemark.format.run;

import io.tidemark.format.sort.PaddedBytes;

/** One field of a block's keys: value {@code i} is {@code bytes[starts[i], starts[i] + lengths[i])}, in {@link PaddedBytes}. */
final class FieldValues {
    byte[] bytes = {};
    int[] starts = {};
    int[] lengths = {};
    int count;

    /** Forgets the values. */
    FieldValues resize(int values) {
        if (starts.length < values) {
            starts = new int[values + values / 4];
            lengths = new int[starts.length];
        }
        count = values;
        return this;
    }

    /** For values that it holds itself. */
    void reserveBytes(int length) {
        if (bytes.length - PaddedBytes.PADDING < length) {
            bytes = new byte[Math.addExact(length + length / 4, PaddedBytes.PADDING)];
        }
    }

    int totalLength() {
        int total = 0;
        for (int i = 0; i < count; i++) {
            total += lengths[i];
        }
        return total;
    }
}
