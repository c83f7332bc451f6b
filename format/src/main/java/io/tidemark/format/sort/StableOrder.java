package io.tidemark.format.sort;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Orders numbers that may leave no room for a payload in a {@link RecordSort}: by their high bits, and then ties by the rest. */
public final class StableOrder {
    private StableOrder() {}

    /** The indexes below {@code count}, in the order of their unsigned keys. */
    public static int[] of(int count, IntToLongFunction keys) {
        long[] records = new long[count];
        long varying = 0;
        for (int i = 0; i < count; i++) {
            records[i] = keys.applyAsLong(i);
            varying |= records[i] ^ records[0];
        }
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        int lowBits = Math.max(0, indexBits - Long.numberOfLeadingZeros(varying));
        Arrays.setAll(records, i -> records[i] >>> lowBits << indexBits | i);
        RecordSort sort = new RecordSort(Strides.UNBROKEN);
        sort.sort(records, 0, count, indexBits);

        long indexMask = (1L << indexBits) - 1;
        for (int from = 0, to; lowBits > 0 && from < count; from = to) {
            to = from + 1;
            while (to < count && records[to] >>> indexBits == records[from] >>> indexBits) {
                to++;
            }
            if (to - from > 1) {
                for (int tie = from; tie < to; tie++) {
                    int index = (int) (records[tie] & indexMask);
                    records[tie] = keys.applyAsLong(index) << indexBits | index;
                }
                sort.sort(records, from, to, indexBits);
            }
        }
        int[] order = new int[count];
        Arrays.setAll(order, rank -> (int) (records[rank] & indexMask));
        return order;
    }
}
