package io.tidemark.format.sort;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders byte strings of any length, stably, and finds the equal ones. It sorts on a window of 11 bytes, and moves the
 * window on, past any shared prefix, only for keys that still tie.
 *
 * <pre>record = window:11 bytesLeft:u8 startsGroup:1bit index:31bits</pre>
 */
public final class KeySort {
    /** Bytes that must be readable after the last key. */
    public static final int PADDING = 16;
    /** Peak memory for each key. */
    public static final int BYTES_PER_KEY = 32;

    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int WINDOW = 11;
    private static final int CONTINUES = WINDOW + 1;
    private static final long[] FIRST_WORD_MASKS = leadingByteMasks(0, Long.BYTES);
    private static final long[] SECOND_WORD_MASKS = leadingByteMasks(Long.BYTES, WINDOW);
    private static final int STARTS_GROUP_BIT = 31;

    private final RecordSort recordSort = new RecordSort();
    private long[] records = {};
    // Triples of from, to and depth. Recursion would overflow the stack on keys that are prefixes of each other.
    private int[] ties = new int[12];
    private int tiesLength;

    /** Key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. */
    public void sort(byte[] bytes, int[] offsets, int count) {
        if (records.length < 2 * count) {
            records = new long[Math.max(2 * count, records.length + records.length / 2)];
        }
        for (int i = 0; i < count; i++) {
            records[2 * i + 1] = i;
        }
        if (count > 0) {
            pushTie(0, count, 0);
        }
        while (tiesLength > 0) {
            int depth = ties[--tiesLength];
            int to = ties[--tiesLength];
            int from = ties[--tiesLength];
            depth += sharedBytes(bytes, offsets, from, to, depth);
            loadWindows(bytes, offsets, from, to, depth);
            recordSort.sort(records, from, to);
            markGroups(from, to, depth);
        }
    }

    /** The index of the key that has this place in the order. */
    public int index(int rank) {
        return (int) records[2 * rank + 1] & Integer.MAX_VALUE;
    }

    /** 1 if the key at this place differs from the one before it, else 0, so that callers can count without a branch. */
    public int startsGroup(int rank) {
        return (int) records[2 * rank + 1] >>> STARTS_GROUP_BIT;
    }

    private int sharedBytes(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int first = offsets[index(from)] + depth;
        int shared = offsets[index(from) + 1] - first;
        for (int rank = from + 1; rank < to && shared > 0; rank++) {
            int start = offsets[index(rank)] + depth;
            int end = Math.min(offsets[index(rank) + 1], start + shared);
            int mismatch = Arrays.mismatch(bytes, first, first + shared, bytes, start, end);
            shared = mismatch < 0 ? shared : mismatch;
        }
        return shared;
    }

    private void loadWindows(byte[] bytes, int[] offsets, int from, int to, int depth) {
        for (int rank = from; rank < to; rank++) {
            int index = index(rank);
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, CONTINUES);
            records[2 * rank] = (long) BIG_ENDIAN_LONG.get(bytes, start) & FIRST_WORD_MASKS[left];
            records[2 * rank + 1] = ((long) BIG_ENDIAN_LONG.get(bytes, start + Long.BYTES) & SECOND_WORD_MASKS[left])
                    | (long) left << Integer.SIZE
                    | index;
        }
    }

    private void markGroups(int from, int to, int depth) {
        long[] sorted = records;
        sorted[2 * from + 1] |= 1L << STARTS_GROUP_BIT;
        for (int rank = from + 1; rank < to; rank++) {
            long difference = differenceFromPrevious(sorted, rank);
            sorted[2 * rank + 1] |= ((difference | -difference) >>> 63) << STARTS_GROUP_BIT;
            if ((byte) (sorted[2 * rank + 1] >>> Integer.SIZE) == CONTINUES && difference == 0) {
                int start = rank - 1;
                while (rank + 1 < to && differenceFromPrevious(sorted, rank + 1) == 0) {
                    rank++;
                }
                pushTie(start, rank + 1, depth + WINDOW);
            }
        }
    }

    private static long differenceFromPrevious(long[] sorted, int rank) {
        return (sorted[2 * rank] ^ sorted[2 * rank - 2])
                | ((sorted[2 * rank + 1] ^ sorted[2 * rank - 1]) & RecordSort.SECOND_WORD_KEY);
    }

    private void pushTie(int from, int to, int depth) {
        if (tiesLength == ties.length) {
            ties = Arrays.copyOf(ties, 2 * tiesLength);
        }
        ties[tiesLength++] = from;
        ties[tiesLength++] = to;
        ties[tiesLength++] = depth;
    }

    /** By the bytes that a key has left: which bits of the word that holds window bytes {@code from} to {@code to}. */
    private static long[] leadingByteMasks(int from, int to) {
        return IntStream.rangeClosed(0, CONTINUES)
                .map(left -> Math.min(left, to) - from)
                .mapToLong(kept -> kept <= 0 ? 0 : -1L << (Long.SIZE - Byte.SIZE * kept))
                .toArray();
    }
}
