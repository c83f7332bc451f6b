package io.tidemark.format.sort;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders byte strings of any length, stably, and finds the equal ones. It sorts records that hold a window of each key
 * and its index, and moves the window on, past any shared prefix, only for keys that still tie.
 */
public final class KeySort {
    /** Peak memory for each key. */
    public static final int BYTES_PER_KEY = 2 * Long.BYTES;

    // For fewer keys, setting up a code costs more than it saves.
    private static final int CODE_FROM_KEYS = 512;
    private static final int PLAIN_WINDOW = 3;
    private static final int MAX_LEFT = WindowCode.MAX_WINDOW + 1;
    private static final long[] LEADING_BYTES = IntStream.rangeClosed(0, MAX_LEFT)
            .mapToLong(bytes -> bytes >= Long.BYTES ? -1 : ~(-1L >>> Byte.SIZE * bytes))
            .toArray();

    private final Strides strides;
    private final RecordSort recordSort;
    private @Nullable WindowCode code;
    // While sorting: the window's code, then the index. Afterwards: the index, with the top bit set on a new key.
    private long[] records = {};
    private int indexBits;
    private int indexMask;
    // Triples of from, to and depth. Recursion would overflow the stack on keys that are prefixes of each other.
    private int[] ties = new int[12];
    private int tiesLength;

    public KeySort(Strides strides) {
        this.strides = strides;
        this.recordSort = new RecordSort(strides);
    }

    /** Key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. The bytes are {@link PaddedBytes padded}. */
    public void sort(byte[] bytes, int[] offsets, int count) {
        if (records.length < count) {
            records = new long[offsets.length];
        }
        if (count == 0) {
            return;
        }
        for (int i = 0; i < count; i++) {
            records[i] = i;
        }
        indexBits = RecordSort.width(count - 1);
        indexMask = (int) ((1L << indexBits) - 1);
        pushTie(0, count, 0);
        while (tiesLength > 0) {
            strides.pause().run();
            int depth = ties[--tiesLength];
            int to = ties[--tiesLength];
            int from = ties[--tiesLength];
            sortWindow(bytes, offsets, from, to, depth + sharedBytes(bytes, offsets, from, to, depth));
        }
    }

    /** The index of the key that has this place in the order. */
    public int index(int rank) {
        return (int) records[rank] & indexMask;
    }

    /** 1 if the key at this place differs from the one before it, else 0, so that callers can count without a branch. */
    public int startsGroup(int rank) {
        return (int) (records[rank] >>> 63);
    }

    private void sortWindow(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int window = PLAIN_WINDOW;
        int longest = 0;
        if (to - from < CODE_FROM_KEYS) {
            longest = loadPlain(bytes, offsets, from, to, depth);
        } else {
            code = code == null ? new WindowCode() : code;
            code.clear();
            for (int start = from, end; start < to; start = end) {
                end = strides.end(start, to);
                longest = Math.max(longest, survey(code, bytes, offsets, start, end, depth));
            }
            window = code.fit(Long.SIZE - indexBits);
            for (int start = from, end; start < to; start = end) {
                end = strides.end(start, to);
                loadCoded(code, bytes, offsets, start, end, depth);
            }
        }
        recordSort.sort(records, from, to, indexBits);
        markGroups(from, to);
        if (longest > window) {
            findTies(offsets, from, to, depth + window);
        }
    }

    private int sharedBytes(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int first = offsets[index(from)] + depth;
        int shared = offsets[index(from) + 1] - first;
        for (int rank = from + 1; rank < to && shared > 0; rank++) {
            int start = offsets[index(rank)] + depth;
            int equal =
                    PaddedBytes.shared(bytes, first, bytes, start, Math.min(shared, offsets[index(rank) + 1] - start));
            // A branch that is seldom taken lets the next comparison start before this one has ended.
            if (equal < shared) {
                shared = equal;
            }
        }
        return shared;
    }

    /** Returns the most bytes that a key has left, as far as it matters. So does {@link #survey}. */
    private int loadPlain(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int longest = 0;
        for (int rank = from; rank < to; rank++) {
            int index = index(rank);
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, PLAIN_WINDOW + 1);
            long window = PaddedBytes.word(bytes, start) & LEADING_BYTES[Math.min(left, PLAIN_WINDOW)];
            records[rank] = window | (long) left << Integer.SIZE | index;
            longest = Math.max(longest, left);
        }
        return longest;
    }

    private int survey(WindowCode windowCode, byte[] bytes, int[] offsets, int from, int to, int depth) {
        long[] pending = records;
        int mask = indexMask;
        int longest = 0;
        for (int rank = from; rank < to; rank++) {
            int index = (int) pending[rank] & mask;
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, MAX_LEFT);
            windowCode.see(PaddedBytes.word(bytes, start) & LEADING_BYTES[left], left);
            longest = Math.max(longest, left);
        }
        return longest;
    }

    private void loadCoded(WindowCode windowCode, byte[] bytes, int[] offsets, int from, int to, int depth) {
        long[] pending = records;
        int mask = indexMask;
        int shift = indexBits;
        for (int rank = from; rank < to; rank++) {
            int index = (int) pending[rank] & mask;
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, MAX_LEFT);
            pending[rank] = windowCode.of(PaddedBytes.word(bytes, start) & LEADING_BYTES[left], left) << shift | index;
        }
    }

    private void markGroups(int from, int to) {
        long previous = -1;
        for (int rank = from; rank < to; rank++) {
            long window = records[rank] >>> indexBits;
            long difference = window ^ previous;
            records[rank] = ((difference | -difference) & Long.MIN_VALUE) | index(rank);
            previous = window;
        }
    }

    /** Finds the groups whose keys go on past {@code depth}. A group's keys all do, or none does. */
    private void findTies(int[] offsets, int from, int to, int depth) {
        for (int rank = from + 1; rank < to; rank++) {
            if (startsGroup(rank) == 0) {
                int start = rank - 1;
                while (rank < to && startsGroup(rank) == 0) {
                    rank++;
                }
                if (offsets[index(start) + 1] - offsets[index(start)] > depth) {
                    pushTie(start, rank, depth);
                }
            }
        }
    }

    private void pushTie(int from, int to, int depth) {
        if (tiesLength == ties.length) {
            ties = Arrays.copyOf(ties, 2 * tiesLength);
        }
        ties[tiesLength++] = from;
        ties[tiesLength++] = to;
        ties[tiesLength++] = depth;
    }
}
