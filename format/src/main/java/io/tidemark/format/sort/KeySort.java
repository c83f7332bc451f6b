package io.tidemark.format.sort;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders byte strings of any length, stably, and finds the equal ones. It sorts records that hold a window of each key
 * and its index, and moves the window on, past any shared prefix, only for keys that still tie.
 */
public final class KeySort {
    /** Peak memory for each key. */
    public static final int BYTES_PER_KEY = 2 * Long.BYTES;

    public static final int LONGEST_REST = WindowCode.MAX_WINDOW;

    // For fewer keys, setting up a code costs more than it saves.
    private static final int CODE_FROM_KEYS = 512;
    // Fewer keys fit the cache, and a sample of them would miss too much.
    private static final int MANY_KEYS = 1 << 16;
    // A prime, so that it meets every digit of a counter.
    private static final int SAMPLE_STEP = 31;
    private static final int PROBES = 64;
    private static final int NEAR_KEYS = 1024;
    private static final int MOST_FETCHED_KEYS = 4096;
    private static final int UNKNOWN = -1;
    private static final int NOT_SPELLED = -1;
    private static final int PLAIN_WINDOW = 3;
    private static final int MAX_LEFT = WindowCode.MAX_WINDOW + 1;
    private static final long[] LEADING_BYTES = IntStream.rangeClosed(0, MAX_LEFT)
            .mapToLong(bytes -> bytes >= Long.BYTES ? -1 : ~(-1L >>> Byte.SIZE * bytes))
            .toArray();

    private final Strides strides;
    private final RecordSort recordSort;
    private final WindowCode code = new WindowCode();
    // While sorting: the window's code, then the index. Afterwards: the index, with the top bit set on a new key,
    // unless the keys are spelled.
    private long[] records = {};
    private int count;
    private int spelledDepth;
    private long[] codes = {};
    private int[] fetched = {};
    private int fetchedRanks;
    private int shortestKey;
    private int indexBits;
    private int indexMask;
    // Triples of from, to and depth, with the first places on top. Recursion would overflow the stack on keys that are
    // prefixes of each other.
    private int[] ties = new int[12];
    private int tiesLength;

    public KeySort(Strides strides) {
        this.strides = strides;
        this.recordSort = new RecordSort(strides);
    }

    /** Key {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. The bytes are {@link PaddedBytes padded}. */
    public void sort(byte[] bytes, int[] offsets, int count) {
        begin(offsets, count);
        settle(bytes, offsets, count);
    }

    /** With {@link #settle}, a sort in steps. The keys that a step has looked at are still in the cache for its caller. */
    public void begin(int[] offsets, int count) {
        fetchedRanks = 0;
        shortestKey = UNKNOWN;
        if (records.length < count) {
            records = new long[offsets.length];
        }
        this.count = count;
        spelledDepth = NOT_SPELLED;
        if (count == 0) {
            return;
        }
        number(records, count);
        indexBits = RecordSort.width(count - 1);
        indexMask = (int) ((1L << indexBits) - 1);
        pushTie(0, count, 0);
    }

    /** Makes the places before this one final. */
    public void settle(byte[] bytes, int[] offsets, int endRank) {
        while (tiesLength > 0 && ties[tiesLength - 3] < endRank) {
            int depth = ties[--tiesLength];
            int to = ties[--tiesLength];
            int from = ties[--tiesLength];
            if (to > fetchedRanks) {
                strides.pause().run();
                if (count >= MANY_KEYS && to - from <= MOST_FETCHED_KEYS) {
                    fetch(
                            bytes,
                            offsets,
                            Math.max(from, fetchedRanks),
                            Math.max(to, Math.min(endRank, from + NEAR_KEYS)));
                }
            }
            int shared = depth + sharedBytes(bytes, offsets, from, to, depth);
            if (allEndAt(offsets, from, to, shared)) {
                records[from] |= Long.MIN_VALUE;
            } else {
                sortWindow(bytes, offsets, from, to, shared);
            }
        }
    }

    /** Brings keys into the cache, in loops with no branch, so that their misses overlap. */
    private void fetch(byte[] bytes, int[] offsets, int from, int to) {
        if (fetched.length == 0) {
            fetched = new int[MOST_FETCHED_KEYS];
        }
        for (int rank = from; rank < to; rank++) {
            fetched[rank - from] = offsets[index(rank)];
        }
        for (int i = 0; i < to - from; i++) {
            fetched[i] = bytes[fetched[i]] | bytes[fetched[i] + PaddedBytes.PADDING - 1];
        }
        fetchedRanks = to;
    }

    /** On its own, so that a rare branch of the caller does not send this loop back to the interpreter. */
    private static void number(long[] records, int count) {
        for (int i = 0; i < count; i++) {
            records[i] = i;
        }
    }

    /** The index of the key that has this place in the order. */
    public int index(int rank) {
        return (int) records[rank] & indexMask;
    }

    /** 1 if the key at this place differs from the one before it, else 0, so that callers can count without a branch. */
    public int startsGroup(int rank) {
        if (!spellsKeys()) {
            return (int) (records[rank] >>> 63);
        }
        return rank == 0 ? 1 : (int) (-((records[rank] ^ records[rank - 1]) >>> indexBits) >>> 63);
    }

    /** Whether each key is {@link #prefixLength} bytes that all share, and a rest that {@link #spell} gives. */
    public boolean spellsKeys() {
        return spelledDepth != NOT_SPELLED;
    }

    public int prefixLength() {
        return spelledDepth;
    }

    /**
     * Works out the rests of the keys at some places, which is quicker than fetching each from memory. Rest {@code i} begins
     * at {@code start + i * stride}, and needs room for {@link #LONGEST_REST} bytes.
     */
    public void spell(int firstRank, int[] laterBy, int keys, byte[] target, int start, int stride, byte[] lengths) {
        if (codes.length < keys) {
            codes = new long[laterBy.length];
        }
        for (int i = 0; i < keys; i++) {
            codes[i] = records[firstRank + laterBy[i]] >>> indexBits;
        }
        code.spell(codes, keys, target, start, stride, lengths);
    }

    private void sortWindow(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int window = PLAIN_WINDOW;
        int longest = 0;
        if (to - from < CODE_FROM_KEYS) {
            longest = loadPlain(bytes, offsets, from, to, depth);
        } else {
            code.clear();
            for (int start = from, end; start < to; start = end) {
                end = strides.end(start, to);
                survey(bytes, offsets, start, end, depth, to - from < MANY_KEYS ? 1 : SAMPLE_STEP);
            }
            boolean sampleMissedKeys;
            do {
                window = code.fit(Long.SIZE - indexBits);
                sampleMissedKeys = false;
                for (int start = from, end; start < to; start = end) {
                    end = strides.end(start, to);
                    if (WindowCode.isUnseen(loadCoded(bytes, offsets, start, end, depth))) {
                        survey(bytes, offsets, start, end, depth, 1);
                        sampleMissedKeys = true;
                    }
                }
            } while (sampleMissedKeys);
            longest = code.longest();
        }
        recordSort.sort(records, from, to, indexBits);
        if (to - from == count && count >= MANY_KEYS && longest <= window && scattered()) {
            spelledDepth = depth;
            return;
        }
        markGroups(from, to);
        if (longest > window) {
            findTies(offsets, from, to, depth + window);
        }
    }

    /** Whether neighbours in the order mostly lie far apart, so that fetching their keys would miss the cache. */
    private boolean scattered() {
        return IntStream.range(0, PROBES)
                        .map(probe -> probe * (count / PROBES))
                        .filter(rank -> Math.abs(index(rank + 1) - index(rank)) > NEAR_KEYS)
                        .count()
                > PROBES / 2;
    }

    private int sharedBytes(byte[] bytes, int[] offsets, int from, int to, int depth) {
        int first = offsets[index(from)] + depth;
        int shared = offsets[index(from) + 1] - first;
        for (int rank = from + 1; rank < to && shared > 0; rank++) {
            if (shared <= Long.BYTES && to - rank > PROBES) {
                shared = sharedInWord(bytes, offsets, PaddedBytes.word(bytes, first), rank, depth, shared);
                rank += PROBES - 1;
                continue;
            }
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

    /** For {@link #PROBES} keys, with no branch, so that their misses overlap. */
    private int sharedInWord(byte[] bytes, int[] offsets, long word, int from, int depth, int limit) {
        long differences = 0;
        int shared = limit;
        for (int rank = from; rank < from + PROBES; rank++) {
            int start = offsets[index(rank)] + depth;
            differences |= PaddedBytes.word(bytes, start) ^ word;
            shared = Math.min(shared, offsets[index(rank) + 1] - start);
        }
        return Math.min(shared, Long.numberOfLeadingZeros(differences) >>> 3);
    }

    /** Then they are one key, as most ties are in a column of few values. */
    private boolean allEndAt(int[] offsets, int from, int to, int length) {
        int rank = from;
        while (rank < to && offsets[index(rank) + 1] - offsets[index(rank)] == length) {
            rank++;
        }
        return rank == to;
    }

    /** Returns the most bytes that a key has left, as far as it matters. */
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

    private void survey(byte[] bytes, int[] offsets, int from, int to, int depth, int step) {
        WindowCode windowCode = code;
        for (int rank = from; rank < to; rank += step) {
            int index = index(rank);
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, MAX_LEFT);
            windowCode.see(PaddedBytes.word(bytes, start) & LEADING_BYTES[left], left);
        }
    }

    /** Returns the union of the codes' bits. A call in this loop, however rare, would slow it. */
    private long loadCoded(byte[] bytes, int[] offsets, int from, int to, int depth) {
        WindowCode windowCode = code;
        long[] pending = records;
        int mask = indexMask;
        int shift = indexBits;
        long union = 0;
        for (int rank = from; rank < to; rank++) {
            int index = (int) pending[rank] & mask;
            int start = offsets[index] + depth;
            int left = Math.min(offsets[index + 1] - start, MAX_LEFT);
            long word = PaddedBytes.word(bytes, start) & LEADING_BYTES[left];
            long coded = windowCode.of(word, left);
            pending[rank] = coded << shift | index;
            union |= coded;
        }
        return union;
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
        if (shortestKey == UNKNOWN) {
            shortestKey = shortest(offsets, count);
        }
        for (int rank = to - 1; rank > from; rank--) {
            if (startsGroup(rank) == 0) {
                int end = rank + 1;
                while (startsGroup(rank) == 0) {
                    rank--;
                }
                if (shortestKey > depth || offsets[index(rank) + 1] - offsets[index(rank)] > depth) {
                    pushTie(rank, end, depth);
                }
            }
        }
    }

    private static int shortest(int[] offsets, int count) {
        int shortest = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            shortest = Math.min(shortest, offsets[i + 1] - offsets[i]);
        }
        return shortest;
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
