package io.tidemark.bench.workload;

/** Seeded hashing. Every random choice of a workload is a hash of its position, so any part can be made alone. */
public final class Mix {
    private Mix() {}

    public static long hash(long seed, long value) {
        long mixed = seed + (value + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    public static long below(long hash, long bound) {
        return Math.unsignedMultiplyHigh(hash, bound);
    }

    public static double fraction(long hash) {
        return (hash >>> 11) * 0x1.0p-53;
    }
}
