package io.tidemark.format.key;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of rows that have one for each element of a list. A run cannot hold an entry twice, so a row's equal
 * keys count once.
 */
public final class ElementKeys {
    /** In place of an element's number, for a null that stands in for a list with none. */
    public static final int NO_ELEMENT = -1;

    private static final int MOST_ROW_BYTES = 64 << 20;
    private static final int BYTES_PER_ELEMENT = 16;
    private static final int MOST_COMPARED = 16;

    private final KeyBuffer keys;
    private final boolean keyForEveryRow;
    private int[] keyRows = new int[64];
    private int rows;

    /** Unless the list leads the key, a row with no element still gets one, so that its first columns find it. */
    public ElementKeys(List<Column> columns, KeyBuffer keys) {
        this.keys = keys;
        this.keyForEveryRow = !columns.get(0).inList();
    }

    /** @param putKey puts the columns of one element's key into the buffer */
    public void addRow(int elements, IntConsumer putKey) {
        int first = keys.count();
        Set<ByteBuffer> seen = elements > MOST_COMPARED ? new HashSet<>() : null;
        for (int element = elements == 0 && keyForEveryRow ? NO_ELEMENT : 0; element < elements; element++) {
            putKey.accept(element);
            if (repeats(first, seen)) {
                keys.discardUnfinished();
                continue;
            }
            if (keys.count() == keyRows.length) {
                keyRows = Arrays.copyOf(keyRows, 2 * keyRows.length);
            }
            keyRows[keys.count()] = rows;
            keys.endKey();
            checkRow(keys, first);
        }
        rows++;
    }

    /** A small page can repeat a long value without end. */
    public static void checkRow(KeyBuffer keys, int firstKey) {
        long bytes = keys.sizeInBytes() - keys.batch().offsets()[firstKey];
        if (bytes + (long) BYTES_PER_ELEMENT * (keys.count() - firstKey) > MOST_ROW_BYTES) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot index a row whose list takes over " + (MOST_ROW_BYTES >> 20) + " MiB of keys");
        }
    }

    /** A view that lasts until the next change. */
    public KeyBatch batch() {
        KeyBatch all = keys.batch();
        return new KeyBatch(all.bytes(), all.offsets(), all.count(), rows, keyRows);
    }

    public void clear() {
        keys.clear();
        rows = 0;
    }

    private boolean repeats(int first, @Nullable Set<ByteBuffer> seen) {
        KeyBatch all = keys.batch();
        int[] offsets = all.offsets();
        int start = offsets[all.count()];
        int end = keys.sizeInBytes();
        if (seen != null) {
            return !seen.add(ByteBuffer.wrap(all.bytes(), start, end - start));
        }
        for (int key = first; key < all.count(); key++) {
            if (Arrays.equals(all.bytes(), offsets[key], offsets[key + 1], all.bytes(), start, end)) {
                return true;
            }
        }
        return false;
    }
}
