package io.tidemark.format.run;

import java.util.Arrays;

/**
 * Rice codes for a sorted block's ordinal gaps. A key with n entries among s rows has gaps of about s / n, so that many low
 * bits of each are stored plainly, and the rest in unary. That beats groups of one width where keys of all counts mix.
 *
 * <pre>
 * gaps = span:u32le unaryWords:u32le unary:u64le[unaryWords] lowBits
 * </pre>
 */
final class RiceGaps {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private int[] widths = {};

    static int maxBytes(int size) {
        return HEADER_BYTES + 5 * size + 3 * Long.BYTES;
    }

    /** The bits that the gaps take at most, if none of their sums is above the span. */
    static long mostBits(long[] entriesLessOne, int keys, int span) {
        long bits = 0;
        for (int key = 0; key < keys; key++) {
            int entries = (int) entriesLessOne[key] + 1;
            int width = width(span, entries);
            bits += (long) entries * (width + 1) + (span >>> width);
        }
        return bits;
    }

    private static int width(int span, int entries) {
        return Math.max(0, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(span / entries));
    }

    /** Notes at each entry by how much its width differs from the one before. */
    private void markWidths(long[] entriesLessOne, int keys, int size, int span) {
        if (widths.length < size) {
            widths = new int[Block.MAX_ENTRIES];
        }
        Arrays.fill(widths, 0, size, 0);
        int before = 0;
        for (int key = 0, entry = 0; key < keys; key++) {
            int entries = (int) entriesLessOne[key] + 1;
            int width = width(span, entries);
            widths[entry] = width - before;
            before = width;
            entry += entries;
        }
    }

    int write(long[] gaps, int size, long[] entriesLessOne, int keys, int span, byte[] target, int start) {
        markWidths(entriesLessOne, keys, size, span);
        int[] steps = widths;
        int at = start + HEADER_BYTES;
        long word = 0;
        int bit = -1;
        int width = 0;
        for (int i = 0; i < size; i++) {
            width += steps[i];
            for (bit += 1 + (int) (gaps[i] >>> width); bit >= Long.SIZE; bit -= Long.SIZE) {
                Bits.putLong(target, at, word);
                at += Long.BYTES;
                word = 0;
            }
            word |= 1L << bit;
        }
        Bits.putLong(target, at, word);
        at += Long.BYTES;
        Bits.putLong(target, start, span | (long) ((at - start - HEADER_BYTES) / Long.BYTES) << Integer.SIZE);
        long pending = 0;
        int pendingBits = 0;
        width = 0;
        for (int i = 0; i < size; i++) {
            width += steps[i];
            pending |= (gaps[i] & ~(-1L << width)) << pendingBits;
            pendingBits += width;
            Bits.putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        return pendingBits == 0 ? at : at + 1;
    }

    int read(byte[] source, int start, long[] entriesLessOne, int keys, long[] gaps, int size) {
        long header = Bits.getLong(source, start);
        markWidths(entriesLessOne, keys, size, (int) header);
        int words = (int) (header >>> Integer.SIZE);
        int found = 0;
        for (int number = 0; number < words; number++) {
            for (long word = Bits.getLong(source, start + HEADER_BYTES + number * Long.BYTES); word != 0; word &= word - 1) {
                gaps[found++] = number * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        int[] steps = widths;
        int lows = start + HEADER_BYTES + words * Long.BYTES;
        int bit = 0;
        int width = 0;
        long before = -1;
        for (int i = 0; i < size; i++) {
            width += steps[i];
            long one = gaps[i];
            gaps[i] = (one - before - 1) << width | (Bits.getLong(source, lows + (bit >>> 3)) >>> (bit & 7)) & ~(-1L << width);
            before = one;
            bit += width;
        }
        return lows + (bit + 7) / 8;
    }
}
