package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import java.util.Arrays;

/** Tells a sorter the row of each key that it has taken, which it knows only by its number. */
final class RowOrdinals {
    private int first;
    private boolean listed;
    private int[] list = {};

    static long memoryFor(KeyBatch rows, int keys) {
        return rows.keyRows() == null ? 0 : 2L * Integer.BYTES * keys;
    }

    /** @param taken how many keys the sorter has so far */
    void add(int taken, KeyBatch rows, int from, int to, int batchOrdinal) {
        first = batchOrdinal + from - taken;
        listed = rows.keyRows() != null;
        if (!listed) {
            return;
        }
        if (list.length < taken + to - from) {
            list = Arrays.copyOf(list, taken + taken / 2 + to - from);
        }
        for (int key = from; key < to; key++) {
            list[taken + key - from] = batchOrdinal + rows.rowOf(key);
        }
    }

    /** Where each row has one key, its ordinal is this plus the key's number. */
    int first() {
        return first;
    }

    /** Corrects such sums where rows have other numbers of keys. */
    void correct(long[] ordinals, int from, int to) {
        for (int i = from; listed && i < to; i++) {
            ordinals[i] = list[(int) (ordinals[i] - first)];
        }
    }

    long heldBytes() {
        return (long) Integer.BYTES * list.length;
    }
}
