package io.tidemark.format.sort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A stable most-significant-digit radix sort of 128-bit records that lie in a {@code long[]}, two words each. The
 * first 96 bits are an unsigned key, and the last 32 are a payload that must ascend among equal keys.
 */
public final class RecordSort {
    public static final long SECOND_WORD_KEY = 0xFFFF_FFFF_0000_0000L;

    private static final int INSERTION_LIMIT = 20;
    // More output streams than 2^11 thrash the caches; text may use wider digits, since it fills few of their buckets.
    private static final int VARYING_BITS_PER_DIGIT = 11;
    private static final int MAX_DIGIT_BITS = 16;

    private final List<int[]> bucketEndsByLevel = new ArrayList<>();
    private long[] scratch = {};

    /** Sorts records {@code from} to {@code to}, using as much scratch memory again. */
    public void sort(long[] records, int from, int to) {
        if (to - from > INSERTION_LIMIT && scratch.length < 2 * to) {
            scratch = new long[records.length];
        }
        sort(records, scratch, records, from, to, 0);
    }

    /** Passes alternate between two arrays; the result goes to {@code home}, which is one of them. */
    private void sort(long[] source, long[] spare, long[] home, int from, int to, int level) {
        if (to - from <= INSERTION_LIMIT) {
            insert(source, home, from, to);
            return;
        }
        int word = 0;
        long varying = varyingBits(source, 0, from, to);
        if (varying == 0) {
            word = 1;
            varying = varyingBits(source, 1, from, to) & SECOND_WORD_KEY;
        }
        if (varying == 0) {
            if (source != home) {
                System.arraycopy(source, 2 * from, home, 2 * from, 2 * (to - from));
            }
            return;
        }
        int shift = digitShift(varying, to - from);
        int buckets = 1 << (Long.SIZE - Long.numberOfLeadingZeros(varying) - shift);
        int[] ends = zeroedBuckets(level, buckets);
        count(source, word, shift, buckets - 1, ends, from, to);
        scatter(source, spare, word, shift, buckets - 1, ends, from, to);

        // Neighbouring small buckets share one insertion sort.
        int unsorted = from;
        int start = from;
        for (int bucket = 0; bucket < buckets; bucket++) {
            int end = ends[bucket];
            if (end - start > INSERTION_LIMIT) {
                insert(spare, home, unsorted, start);
                sort(spare, source, home, start, end, level + 1);
                unsorted = end;
            }
            start = end;
        }
        insert(spare, home, unsorted, to);
    }

    private static long varyingBits(long[] records, int word, int from, int to) {
        long first = records[2 * from + word];
        long varying = 0;
        for (int i = 2 * from + word; i < 2 * to; i += 2) {
            varying |= records[i] ^ first;
        }
        return varying;
    }

    /** The digit runs from the highest varying bit down to the bit that this returns. */
    private static int digitShift(long varying, int count) {
        int top = Long.SIZE - Long.numberOfLeadingZeros(varying);
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        int lowest = Math.max(Long.numberOfTrailingZeros(varying), top - Math.min(MAX_DIGIT_BITS, countBits));
        int wanted = countBits <= VARYING_BITS_PER_DIGIT + 2 ? countBits : VARYING_BITS_PER_DIGIT;
        int shift = Math.max(lowest, top - wanted);
        while (shift > lowest && Long.bitCount(varying >>> shift) < wanted) {
            shift--;
        }
        return shift;
    }

    private int[] zeroedBuckets(int level, int buckets) {
        if (level == bucketEndsByLevel.size()) {
            bucketEndsByLevel.add(new int[buckets]);
        } else if (bucketEndsByLevel.get(level).length < buckets) {
            bucketEndsByLevel.set(level, new int[buckets]);
        } else {
            Arrays.fill(bucketEndsByLevel.get(level), 0, buckets, 0);
        }
        return bucketEndsByLevel.get(level);
    }

    /** Leaves each bucket's start in {@code starts}. */
    private static void count(long[] records, int word, int shift, int mask, int[] starts, int from, int to) {
        for (int i = 2 * from + word; i < 2 * to; i += 2) {
            starts[(int) (records[i] >>> shift) & mask]++;
        }
        int start = from;
        for (int bucket = 0; bucket <= mask; bucket++) {
            int size = starts[bucket];
            starts[bucket] = start;
            start += size;
        }
    }

    private static void scatter(
            long[] source, long[] target, int word, int shift, int mask, int[] next, int from, int to) {
        for (int i = 2 * from; i < 2 * to; i += 2) {
            int slot = 2 * next[(int) (source[i + word] >>> shift) & mask]++;
            target[slot] = source[i];
            target[slot + 1] = source[i + 1];
        }
    }

    private static void insert(long[] source, long[] target, int from, int to) {
        for (int i = 2 * from; i < 2 * to; i += 2) {
            long first = source[i];
            long second = source[i + 1];
            int slot = i;
            while (slot > 2 * from && precedes(first, second, target[slot - 2], target[slot - 1])) {
                target[slot] = target[slot - 2];
                target[slot + 1] = target[slot - 1];
                slot -= 2;
            }
            target[slot] = first;
            target[slot + 1] = second;
        }
    }

    private static boolean precedes(long first, long second, long otherFirst, long otherSecond) {
        return first == otherFirst
                ? Long.compareUnsigned(second, otherSecond) < 0
                : Long.compareUnsigned(first, otherFirst) < 0;
    }
}
