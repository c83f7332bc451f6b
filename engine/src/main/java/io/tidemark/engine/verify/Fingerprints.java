package io.tidemark.engine.verify;

/**
 * For each file or bundle of files, how many (key, position) pairs it has and a 64-bit sum over them that does not depend
 * on their order. An index and the data can so be compared at any size, each read in its own order.
 */
public record Fingerprints(long[] counts, long[] sums) {
    static Fingerprints of(int size) {
        return new Fingerprints(new long[size], new long[size]);
    }

    public static long of(long keyHash, int position) {
        return mix((keyHash + 1) * 0x9E3779B97F4A7C15L + position);
    }

    /** Each file's sum counts this many times in its bundle's, so entries that name the wrong file do not pass. */
    static long weightOf(long place) {
        return mix(place + 1) | 1;
    }

    void add(int slot, long count, long sum) {
        counts[slot] += count;
        sums[slot] += sum;
    }

    /** Adds the others, whose first slot is this one's {@code first}. Threads may call this together. */
    synchronized void addAll(Fingerprints others, int first) {
        for (int i = 0; i < others.counts.length; i++) {
            add(first + i, others.counts[i], others.sums[i]);
        }
    }

    boolean matches(Fingerprints other, int slot) {
        return counts[slot] == other.counts[slot] && sums[slot] == other.sums[slot];
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }
}
