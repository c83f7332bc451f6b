package io.tidemark.format.run;

import java.util.function.IntPredicate;

/** Binary search over anything that has indexes. */
public final class Search {
    private static final int STRIDE = 8;

    private Search() {}

    /** The first index that passes a test which all later ones pass too, or {@code to}. */
    public static int first(int from, int to, IntPredicate test) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** As {@link #first}, but it walks from the start, so that its cache misses overlap and warm what comes before the result. */
    static int firstByWalking(int from, int to, IntPredicate test) {
        int low = from;
        while (low + STRIDE < to && !test.test(low + STRIDE - 1)) {
            low += STRIDE;
        }
        return first(low, Math.min(to, low + STRIDE), test);
    }

    /** The last of some ascending values that is at most {@code value}; the first one must be. */
    static int lastAtMost(long[] values, int from, int to, long value) {
        int low = from;
        for (int left = to - from; left > 1; left -= left / 2) {
            low += (left / 2) & ~(int) ((value - values[low + left / 2]) >> 63);
        }
        return low;
    }
}
