package io.tidemark.format.key;

import io.tidemark.core.Allowance;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.List;

/**
 * Collects the keys of rows that have one for each element of a list. A run cannot hold an entry twice, so a row's equal
 * keys count once. It may be emptied in the middle of a row.
 */
public final class ElementKeys {
    private static final int MOST_COMPARED = 16;

    private final KeyBuffer keys;
    private final boolean keyForEveryRow;
    /** The keys of the row, once they are too many to compare or have left the buffer. */
    private final DigestSet seen;

    private int[] keyRows = new int[64];
    private int rows;
    /** The first of the row's keys that is not among the seen. */
    private int firstCompared;

    public ElementKeys(List<Column> columns, KeyBuffer keys, Allowance memory) {
        this.keys = keys;
        this.keyForEveryRow = !columns.get(0).inList();
        this.seen = new DigestSet(memory);
    }

    /** Unless the list leads the key, a row with no element still gets one, with a null, so that its first columns find it. */
    public boolean keyForEveryRow() {
        return keyForEveryRow;
    }

    /** Ends the key that has been put into the buffer, or discards it if it is not wanted or its row has it. Returns whether it stays. */
    public boolean endKey(KeyFilter wanted) {
        KeyBatch all = keys.batch();
        int start = all.offsets()[all.count()];
        if (!wanted.passes(all.bytes(), start, keys.sizeInBytes()) || repeats(all, start, keys.sizeInBytes())) {
            keys.discardUnfinished();
            return false;
        }
        if (keys.count() == keyRows.length) {
            keyRows = Arrays.copyOf(keyRows, 2 * keyRows.length);
        }
        keyRows[keys.count()] = rows;
        keys.endKey();
        firstCompared = seen.size() > 0 ? keys.count() : firstCompared;
        return true;
    }

    public void endRow() {
        rows++;
        forgetRow();
    }

    /** From now on the keys that the row has had so far may come again. */
    public void forgetRow() {
        seen.clear();
        firstCompared = keys.count();
    }

    /** A view that lasts until the next change. */
    public KeyBatch batch() {
        KeyBatch all = keys.batch();
        return new KeyBatch(all.bytes(), all.offsets(), all.count(), rows, keyRows);
    }

    /** A row that has not ended is the first of the next batch. */
    public void clear() {
        digestCompared(keys.batch());
        keys.clear();
        firstCompared = 0;
        rows = 0;
    }

    private boolean repeats(KeyBatch all, int start, int end) {
        if (all.count() - firstCompared == MOST_COMPARED) {
            digestCompared(all);
        }
        if (seen.size() > 0) {
            return !seen.add(KeyDigest.of(all.bytes(), start, end));
        }
        int[] offsets = all.offsets();
        for (int key = firstCompared; key < all.count(); key++) {
            if (Arrays.equals(all.bytes(), offsets[key], offsets[key + 1], all.bytes(), start, end)) {
                return true;
            }
        }
        return false;
    }

    private void digestCompared(KeyBatch all) {
        for (; firstCompared < all.count(); firstCompared++) {
            seen.add(KeyDigest.of(all.bytes(), all.offsets()[firstCompared], all.offsets()[firstCompared + 1]));
        }
    }
}
