package io.tidemark.format.run;

/**
 * Moves the bits under a mask together, and apart again. Each bit goes its way in steps of 1, 2, 4 and so on, which never collide.
 * A step is one pass over a whole column, which compiles to vector instructions on any processor.
 */
final class BitGather {
    private static final int STEPS = 6;

    private BitGather() {}

    static long spread(long bits, long mask) {
        long[] one = {0};
        spreadInto(new long[] {bits}, mask, one, 1);
        return one[0];
    }

    static void gather(long[] words, long mask, long[] target, int count) {
        for (int i = 0; i < count; i++) {
            target[i] = words[i] & mask;
        }
        long[] moving = movingAtEachStep(mask);
        for (int step = 0; step < STEPS; step++) {
            if (moving[step] != 0) {
                moveDown(target, moving[step], 1 << step, count);
            }
        }
    }

    /** Adds them to the words, and uses the bits up. */
    static void spreadInto(long[] bits, long mask, long[] words, int count) {
        long[] moving = movingAtEachStep(mask);
        for (int step = STEPS - 1; step >= 0; step--) {
            if (moving[step] != 0) {
                moveUp(bits, moving[step], 1 << step, count);
            }
        }
        for (int i = 0; i < count; i++) {
            words[i] += bits[i] & mask;
        }
    }

    private static void moveDown(long[] words, long from, int distance, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = (words[i] & ~from) | ((words[i] & from) >>> distance);
        }
    }

    private static void moveUp(long[] words, long to, int distance, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = (words[i] & ~to) | ((words[i] << distance) & to);
        }
    }

    /** Where the bits that take each step lie before it. */
    private static long[] movingAtEachStep(long mask) {
        long[] moving = new long[STEPS];
        for (long left = mask; left != 0; ) {
            long stretch = left & ~(left + Long.lowestOneBit(left));
            int way = Long.numberOfTrailingZeros(stretch) - Long.bitCount(mask & ~left);
            for (int step = 0; step < STEPS; step++) {
                moving[step] |= (stretch >>> (way & ((1 << step) - 1))) & -(long) ((way >>> step) & 1);
            }
            left &= ~stretch;
        }
        return moving;
    }
}
