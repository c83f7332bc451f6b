package io.tidemark.format.key;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the keys of rows as they are written. */
public final class KeyBatchBuilder {
    private final List<Column> keyColumns;
    private final int[] positions;
    private final KeyBuffer keys;

    /** Takes {@code keyColumns} from rows that hold {@code rowColumns}. */
    public KeyBatchBuilder(List<Column> rowColumns, List<Column> keyColumns) {
        this(rowColumns, keyColumns, new KeyBuffer());
    }

    public KeyBatchBuilder(List<Column> rowColumns, List<Column> keyColumns, KeyBuffer keys) {
        this.keys = keys;
        this.keyColumns = KeyEncoder.flat(keyColumns);
        List<Integer> rowIds = rowColumns.stream().map(Column::id).toList();
        this.positions = keyColumns.stream()
                .mapToInt(column -> rowIds.indexOf(column.id()))
                .toArray();
        if (Arrays.stream(positions).anyMatch(position -> position < 0)) {
            throw new IllegalArgumentException("The rows " + rowColumns + " lack one of " + keyColumns);
        }
    }

    public void add(@Nullable Object[] row) {
        keys.discardUnfinished();
        for (int i = 0; i < positions.length; i++) {
            Type type = keyColumns.get(i).type();
            Object value = row[positions[i]];
            // An index may hold an int column as a long, so that the column can be widened.
            keys.put(
                    type,
                    type == Type.Primitive.LONG && value instanceof Integer narrow
                            ? (Object) narrow.longValue()
                            : value,
                    i == positions.length - 1);
        }
        keys.endKey();
    }

    public int count() {
        return keys.count();
    }

    public int sizeInBytes() {
        return keys.sizeInBytes();
    }

    /** The keys added since {@link #clear}, as a view that lasts until the next change. */
    public KeyBatch batch() {
        return keys.batch();
    }

    public void clear() {
        keys.clear();
    }
}
