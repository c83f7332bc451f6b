package io.tidemark.format.sort;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Orders numbers that leave no room for a payload in a {@link RecordSort}, by their low halves and then their high ones. */
public final class StableOrder {
    private StableOrder() {}

    /** The indexes below {@code count}, in the order of their unsigned keys. */
    public static int[] of(int count, IntToLongFunction keys) {
        RecordSort sort = new RecordSort(Strides.UNBROKEN);
        long[] byLow = new long[count];
        Arrays.setAll(byLow, i -> keys.applyAsLong(i) << Integer.SIZE | i);
        sort.sort(byLow, 0, count, Integer.SIZE);
        long[] byHigh = new long[count];
        Arrays.setAll(byHigh, rank -> (keys.applyAsLong((int) byLow[rank]) & -1L << Integer.SIZE) | rank);
        sort.sort(byHigh, 0, count, Integer.SIZE);
        int[] order = new int[count];
        Arrays.setAll(order, rank -> (int) byLow[(int) byHigh[rank]]);
        return order;
    }
}
