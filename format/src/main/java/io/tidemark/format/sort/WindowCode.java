package io.tidemark.format.sort;

import java.util.Arrays;

/**
 * Turns a window of up to 8 key bytes into a small number with the same order. Each position of the window becomes a
 * digit whose base is the count of byte values seen there, so a postcode takes about 40 bits in place of 64. The last
 * digit is the number of bytes that the key has left, which tells a short key from one that ends in zeros.
 */
final class WindowCode {
    static final int MAX_WINDOW = Long.BYTES;

    private static final int VALUES = 256;
    private static final int LENGTHS = MAX_WINDOW * VALUES;

    // By position and byte value, then by bytes left: first whether it was seen, then what it adds to the code.
    private final long[] table = new long[LENGTHS + MAX_WINDOW + 2];

    void clear() {
        Arrays.fill(table, 0);
    }

    /** The word is big-endian and zero past the key's end; {@code left} is at most one more than the window. */
    void see(long word, int left) {
        long[] seen = table;
        for (int position = 0; position < MAX_WINDOW; position++) {
            seen[slot(word, position)] = 1;
        }
        seen[LENGTHS + left] = 1;
    }

    /** Fixes the codes so that they fit {@code bits}, and returns how many bytes of the window they cover. */
    int fit(int bits) {
        long room = (1L << Math.min(bits, Long.SIZE - 2)) / distinct(LENGTHS, table.length);
        int window = 0;
        for (; window < MAX_WINDOW && room >= distinct(window); window++) {
            room /= distinct(window);
        }
        long weight = number(LENGTHS, LENGTHS + window + 1, 1);
        boolean longer = distinct(LENGTHS + window + 1, table.length) > 0;
        Arrays.fill(table, LENGTHS + window + 1, table.length, weight);
        weight += longer ? 1 : 0;
        Arrays.fill(table, window * VALUES, LENGTHS, 0);
        for (int position = window - 1; position >= 0; position--) {
            weight = number(position * VALUES, (position + 1) * VALUES, weight);
        }
        return window;
    }

    long of(long word, int left) {
        long[] digits = table;
        long code = digits[LENGTHS + left];
        for (int position = 0; position < MAX_WINDOW; position++) {
            code += digits[slot(word, position)];
        }
        return code;
    }

    private static int slot(long word, int position) {
        return position * VALUES + ((int) (word >>> (Long.SIZE - Byte.SIZE * (position + 1))) & 0xFF);
    }

    private int distinct(int position) {
        return distinct(position * VALUES, (position + 1) * VALUES);
    }

    private int distinct(int from, int to) {
        int seen = 0;
        for (int i = from; i < to; i++) {
            seen += (int) table[i];
        }
        return seen;
    }

    /** Gives the seen values ascending multiples of the weight, and returns the next one. */
    private long number(int from, int to, long weight) {
        long next = 0;
        for (int i = from; i < to; i++) {
            long seen = table[i];
            table[i] = next;
            next += seen * weight;
        }
        return next;
    }
}
