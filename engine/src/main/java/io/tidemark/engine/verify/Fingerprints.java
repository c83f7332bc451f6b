package io.tidemark.engine.verify;

/**
 * For each file, how many (key, position) pairs it has and a 64-bit sum over them that does not depend on their order.
 * An index and the data can so be compared at any size, each read in its own order.
 */
record Fingerprints(long[] counts, long[] sums) {
    static Fingerprints ofFiles(int files) {
        return new Fingerprints(new long[files], new long[files]);
    }

    void add(int file, long keyHash, int position) {
        long mixed = (keyHash + 1) * 0x9E3779B97F4A7C15L + position;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        counts[file]++;
        sums[file] += mixed ^ mixed >>> 32;
    }

    /** Adds the others, whose first file is this one's {@code firstFile}. Threads may call this together. */
    synchronized void addAll(Fingerprints others, int firstFile) {
        for (int i = 0; i < others.counts.length; i++) {
            counts[firstFile + i] += others.counts[i];
            sums[firstFile + i] += others.sums[i];
        }
    }

    long count(int file) {
        return counts[file];
    }

    boolean matches(Fingerprints other, int file) {
        return counts[file] == other.counts[file] && sums[file] == other.sums[file];
    }
}
