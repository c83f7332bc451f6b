package io.tidemark.format.run;

import io.tidemark.format.sort.PaddedBytes;
import java.util.Arrays;

/** One field of a block's keys: value {@code i} is {@code bytes[starts[i], starts[i] + lengths[i])}, in {@link PaddedBytes}. */
final class FieldValues {
    byte[] bytes = {};
    int[] starts = {};
    int[] lengths = {};
    int count;

    /** A reader wants only the values from one up to another. */
    int from;

    int to;

    /** Forgets the values. */
    FieldValues resize(int values) {
        if (starts.length < values) {
            starts = new int[values + values / 4];
            lengths = new int[starts.length];
        }
        count = values;
        from = 0;
        to = values;
        return this;
    }

    /** For values that it holds itself. */
    void reserveBytes(int length) {
        if (bytes.length - PaddedBytes.PADDING < length) {
            bytes = new byte[Math.addExact(length + length / 4, PaddedBytes.PADDING)];
        }
    }

    /** For the first field of sorted keys: wants no value with which a key cannot have the prefix. */
    void narrowTo(byte[] prefix) {
        from = Search.first(from, to, i -> compareWith(i, prefix) >= 0);
        to = Search.first(from, to, i -> compareWith(i, prefix) > 0);
    }

    private int compareWith(int i, byte[] prefix) {
        int length = Math.min(lengths[i], prefix.length);
        return Arrays.compareUnsigned(bytes, starts[i], starts[i] + length, prefix, 0, length);
    }

    boolean haveOneLength() {
        return Arrays.equals(lengths, 0, count - 1, lengths, 1, count);
    }

    void addLengthsTo(int[] sums, int first, int values) {
        for (int i = 0; i < values; i++) {
            sums[i] += lengths[first + i];
        }
    }

    /** Copies some values to their places, and moves those on. */
    void copyTo(byte[] target, int[] places, int first, int values) {
        byte[] source = bytes;
        int[] itsStarts = starts;
        int[] itsLengths = lengths;
        for (int i = 0; i < values; i++) {
            int length = itsLengths[first + i];
            System.arraycopy(source, itsStarts[first + i], target, places[i], length);
            places[i] += length;
        }
    }

    int totalLength() {
        return lengthOf(0, count);
    }

    int lengthOf(int first, int end) {
        int total = 0;
        for (int i = first; i < end; i++) {
            total += lengths[i];
        }
        return total;
    }
}
