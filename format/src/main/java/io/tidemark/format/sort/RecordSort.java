package io.tidemark.format.sort;

import java.util.Arrays;

/**
 * A radix sort of unsigned 64-bit records. The low bits of a record are a payload that already ascends among equal
 * keys, so stable passes over the key bits are enough.
 *
 * <p>Large inputs are split by their top digit until a part fits the CPU's cache. A part is then sorted from its lowest
 * digit up, which mispredicts no branch. If that takes too many passes, only two digits are sorted, and the few records
 * that they leave out of order are put right afterwards.
 */
public final class RecordSort {
    private static final int INSERTION_LIMIT = 24;
    private static final int CACHED_RECORDS = 1 << 16;
    private static final int MAX_DIGIT_BITS = 11;
    private static final int MAX_PASSES = 3;

    private final Strides strides;
    private long[] spare = {};
    private long[] afterFirstPass = {};
    private long[] afterSecondPass = {};
    /** Those of each pass in turn. */
    private final int[][] counts = new int[MAX_PASSES][0];

    private long keyMask;
    private int mostPasses;

    public RecordSort(Strides strides) {
        this.strides = strides;
    }

    /** May take as much memory again as the records do, and keeps it for the next call. */
    public void sort(long[] records, int from, int to, int payloadBits) {
        sort(records, from, to, payloadBits, MAX_PASSES);
    }

    /** The same for keys that are spread evenly unless they are equal. Two digits then nearly always decide. */
    public void sortHashes(long[] records, int from, int to, int payloadBits) {
        sort(records, from, to, payloadBits, 2);
    }

    private void sort(long[] records, int from, int to, int payloadBits, int passes) {
        if (to - from > CACHED_RECORDS && spare.length < to) {
            spare = new long[records.length];
        }
        keyMask = -1L << payloadBits;
        mostPasses = passes;
        sort(records, spare, records, from, to);
    }

    /** Splits alternate between two arrays; the result goes to {@code home}, which is one of them. */
    private void sort(long[] source, long[] other, long[] home, int from, int to) {
        if (to - from <= INSERTION_LIMIT) {
            insert(source, home, from, to);
            return;
        }
        long varying = varyingBits(source, from, to) & keyMask;
        if (varying == 0) {
            if (source != home) {
                System.arraycopy(source, from, home, from, to - from);
            }
        } else if (to - from <= CACHED_RECORDS) {
            sortInCache(source, home, from, to, varying);
        } else {
            split(source, other, home, from, to, varying);
        }
    }

    private void split(long[] source, long[] other, long[] home, int from, int to, long varying) {
        int shift = Math.max(Long.numberOfTrailingZeros(varying), width(varying) - MAX_DIGIT_BITS);
        int[] ends = new int[1 << (width(varying) - shift)];
        for (int start = from, end; start < to; start = end) {
            end = strides.end(start, to);
            count(source, start, end, shift, ends.length - 1, ends);
        }
        countsToStarts(ends, ends.length, from);
        for (int start = from, end; start < to; start = end) {
            end = strides.end(start, to);
            scatter(source, start, end, shift, ends.length - 1, ends, other);
        }
        int start = from;
        for (int end : ends) {
            strides.pause().run();
            sort(other, source, home, start, end);
            start = end;
        }
    }

    private void sortInCache(long[] source, long[] home, int from, int to, long varying) {
        int size = to - from;
        int maxDigit = Math.min(MAX_DIGIT_BITS, width(size));
        int bits = width(varying) - Long.numberOfTrailingZeros(varying);
        boolean partly = bits > mostPasses * maxDigit;
        int passes = partly ? 2 : (bits + maxDigit - 1) / maxDigit;
        int digit = partly ? Math.min(maxDigit, width(size) / 2 + 3) : (bits + passes - 1) / passes;
        int shift = partly ? width(varying) - 2 * digit : Long.numberOfTrailingZeros(varying);
        if (afterFirstPass.length < size) {
            afterFirstPass = new long[Math.min(CACHED_RECORDS, 2 * size)];
            afterSecondPass = new long[afterFirstPass.length];
            Arrays.setAll(counts, pass -> new int[1 << Math.min(MAX_DIGIT_BITS, width(afterFirstPass.length))]);
        }
        int mask = (1 << digit) - 1;
        findStarts(source, from, to, shift, digit, passes);
        scatter(source, from, to, shift, mask, counts[0], afterFirstPass);
        switch (passes) {
            case 1 -> System.arraycopy(afterFirstPass, 0, home, from, size);
            case 2 -> scatter(afterFirstPass, 0, size, shift + digit, mask, counts[1], home);
            default -> {
                scatter(afterFirstPass, 0, size, shift + digit, mask, counts[1], afterSecondPass);
                scatter(afterSecondPass, 0, size, shift + 2 * digit, mask, counts[2], home);
            }
        }
        if (partly) {
            repair(home, from, to, shift);
        }
    }

    /** Finishes records that are in order by their bits from {@code shift} up. */
    private void repair(long[] records, int from, int to, int shift) {
        for (int i = nextInversion(records, from + 1, to); i < to; i = nextInversion(records, i + 1, to)) {
            long prefix = records[i] >>> shift;
            int start = i - 1;
            while (start > from && records[start - 1] >>> shift == prefix) {
                start--;
            }
            while (i + 1 < to && records[i + 1] >>> shift == prefix) {
                i++;
            }
            sort(records, spare, records, start, i + 1);
        }
    }

    private static int nextInversion(long[] records, int from, int to) {
        for (int i = from; i < to; i++) {
            if (precedes(records[i], records[i - 1])) {
                return i;
            }
        }
        return to;
    }

    /** Counts the digits of all passes beforehand. The last of several writes to the records' own place. */
    private void findStarts(long[] records, int from, int to, int shift, int digit, int passes) {
        int mask = (1 << digit) - 1;
        for (int pass = 0; pass < passes; pass++) {
            Arrays.fill(counts[pass], 0, mask + 1, 0);
        }
        if (passes > 1) {
            countTwo(records, from, to, shift, digit, counts[0], counts[1]);
        }
        if (passes != 2) {
            count(records, from, to, shift + (passes - 1) * digit, mask, counts[passes - 1]);
        }
        for (int pass = 0; pass < passes; pass++) {
            countsToStarts(counts[pass], mask + 1, pass > 0 && pass == passes - 1 ? from : 0);
        }
    }

    private static void countTwo(long[] records, int from, int to, int shift, int digit, int[] low, int[] high) {
        int mask = (1 << digit) - 1;
        for (int i = from; i < to; i++) {
            int both = (int) (records[i] >>> shift);
            low[both & mask]++;
            high[(both >>> digit) & mask]++;
        }
    }

    private static void count(long[] records, int from, int to, int shift, int mask, int[] counts) {
        for (int i = from; i < to; i++) {
            counts[(int) (records[i] >>> shift) & mask]++;
        }
    }

    public static void countsToStarts(int[] starts, int buckets, int firstStart) {
        int start = firstStart;
        for (int bucket = 0; bucket < buckets; bucket++) {
            int size = starts[bucket];
            starts[bucket] = start;
            start += size;
        }
    }

    private static void scatter(long[] source, int from, int to, int shift, int mask, int[] next, long[] target) {
        for (int i = from; i < to; i++) {
            long record = source[i];
            target[next[(int) (record >>> shift) & mask]++] = record;
        }
    }

    private static long varyingBits(long[] records, int from, int to) {
        long first = records[from];
        long varying = 0;
        for (int i = from; i < to; i++) {
            varying |= records[i] ^ first;
        }
        return varying;
    }

    private static void insert(long[] source, long[] target, int from, int to) {
        for (int i = from; i < to; i++) {
            long record = source[i];
            int slot = i;
            for (; slot > from && precedes(record, target[slot - 1]); slot--) {
                target[slot] = target[slot - 1];
            }
            target[slot] = record;
        }
    }

    private static boolean precedes(long record, long other) {
        return record + Long.MIN_VALUE < other + Long.MIN_VALUE;
    }

    /** The bits that it takes to write an unsigned number. */
    public static int width(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
