package io.tidemark.bench.workload;

/** A seeded shuffle of the numbers below {@code 2^(2 * halfBits)} that also runs backwards: a Feistel network. */
record Permutation(long seed, int halfBits) {
    private static final int ROUNDS = 4;

    long forward(long value) {
        long left = value >>> halfBits;
        long right = value & mask();
        for (int round = 0; round < ROUNDS; round++) {
            long next = left ^ scramble(round, right);
            left = right;
            right = next;
        }
        return left << halfBits | right;
    }

    long backward(long value) {
        long left = value >>> halfBits;
        long right = value & mask();
        for (int round = ROUNDS - 1; round >= 0; round--) {
            long previous = right ^ scramble(round, left);
            right = left;
            left = previous;
        }
        return left << halfBits | right;
    }

    private long scramble(int round, long half) {
        return Mix.hash(seed, half * ROUNDS + round) & mask();
    }

    private long mask() {
        return (1L << halfBits) - 1;
    }
}
