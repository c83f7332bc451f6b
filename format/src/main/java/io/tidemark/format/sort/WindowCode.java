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

    private static final int SLOTS = LENGTHS + MAX_WINDOW + 2;
    /** Above every code, and small enough that one for each digit cannot overflow. */
    private static final long UNSEEN = 1L << 56;

    // By position and byte value, then by bytes left: whether it was seen, and what it adds to the code.
    private final byte[] seen = new byte[SLOTS];
    private final long[] table = new long[SLOTS];
    // By position and digit, then by the last digit: the value that it stands for.
    private final byte[] values = new byte[SLOTS];
    // By position, and then that of the last digit.
    private final int[] bases = new int[MAX_WINDOW + 1];
    private int window;

    void clear() {
        Arrays.fill(seen, (byte) 0);
    }

    /** The word is big-endian and zero past the key's end; {@code left} is at most one more than the window. */
    void see(long word, int left) {
        for (int position = 0; position < MAX_WINDOW; position++) {
            seen[slot(word, position)] = 1;
        }
        seen[LENGTHS + left] = 1;
    }

    /** Fixes the codes so that they fit {@code bits}, and returns how many bytes of the window they cover. */
    int fit(int bits) {
        long room = Math.min(1L << bits, UNSEEN) / distinct(LENGTHS, SLOTS);
        for (window = 0; window < MAX_WINDOW && room >= distinct(window); window++) {
            room /= distinct(window);
        }
        int longer = LENGTHS + window + 1;
        long weight = number(MAX_WINDOW, longer, 1);
        for (int slot = longer; slot < SLOTS; slot++) {
            table[slot] = seen[slot] == 0 ? UNSEEN : weight;
        }
        weight += distinct(longer, SLOTS) > 0 ? 1 : 0;
        Arrays.fill(table, window * VALUES, LENGTHS, 0);
        for (int position = window - 1; position >= 0; position--) {
            weight = number(position, (position + 1) * VALUES, weight);
        }
        return window;
    }

    /** The most bytes that a key which it has seen had left. */
    int longest() {
        int left = MAX_WINDOW + 1;
        while (seen[LENGTHS + left] == 0) {
            left--;
        }
        return left;
    }

    /** Whether this result of {@link #of} is no code, as its key has a byte or a length that was not seen. */
    static boolean isUnseen(long code) {
        return code >= UNSEEN;
    }

    /** Undoes {@link #of}, for codes below 2^54 whose keys all end inside the window. It uses the codes up. */
    void spell(long[] codes, int count, byte[] target, int start, int stride, byte[] lengths) {
        takeDigits(MAX_WINDOW, codes, count, lengths, 0, 1);
        for (int position = window - 1; position >= 0; position--) {
            takeDigits(position, codes, count, target, start + position, stride);
        }
    }

    private void takeDigits(int position, long[] codes, int count, byte[] target, int start, int stride) {
        int base = bases[position];
        // Multiplying by this is exact for such codes, and several times quicker than dividing.
        long inverse = ((1L << 62) + base - 1) / base;
        for (int i = 0; i < count; i++) {
            long rest = Math.multiplyHigh(codes[i] << 2, inverse);
            target[start + i * stride] = values[position * VALUES + (int) (codes[i] - rest * base)];
            codes[i] = rest;
        }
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
        int count = 0;
        for (int slot = from; slot < to; slot++) {
            count += seen[slot];
        }
        return count;
    }

    /** Gives a position's seen values ascending multiples of the weight, and returns the next one. */
    private long number(int position, int endSlot, long weight) {
        int first = position * VALUES;
        int digit = 0;
        for (int slot = first; slot < endSlot; slot++) {
            table[slot] = seen[slot] == 0 ? UNSEEN : digit * weight;
            values[first + digit] = (byte) (slot - first);
            digit += seen[slot];
        }
        bases[position] = digit;
        return digit * weight;
    }
}
