package io.tidemark.format.run;

import io.tidemark.format.key.KeyReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads some columns from the keys of a sorted index's entries, as a scan would give them. Safe to share. */
public final class EntryDecoder {
    private final IndexSpec index;
    private final List<Column> wanted;
    private final int[] places;
    private final int entryColumns;

    /** The index must {@linkplain IndexSpec#holds hold} the columns. */
    public EntryDecoder(IndexSpec index, List<Column> wanted) {
        this.index = index;
        this.wanted = wanted;
        this.places = wanted.stream().mapToInt(index::placeOf).toArray();
        this.entryColumns = index.entryColumns().size();
    }

    /** Throws {@link IllegalArgumentException} for text that is not UTF-8. */
    @SuppressWarnings("NullAway") // Rows hold nulls, though their declared type cannot say so everywhere.
    public Object[] decode(byte[] entry) {
        Object[] row = new Object[places.length];
        if (row.length > 0) {
            Object[] all = allValues(entry);
            for (int i = 0; i < row.length; i++) {
                // A followed table's index holds an int as a long.
                row[i] = wanted.get(i).type() == Type.Primitive.INT && all[places[i]] instanceof Long wide
                        ? (Object) Math.toIntExact(wide)
                        : all[places[i]];
            }
        }
        return row;
    }

    private @Nullable Object[] allValues(byte[] entry) {
        @Nullable Object[] values = new Object[entryColumns];
        KeyReader reader = new KeyReader(entry);
        KeyReader key = index.covering()
                ? new KeyReader((byte[]) Objects.requireNonNull(reader.next(Type.Primitive.BINARY, false)))
                : reader;
        read(key, index.columns(), values, 0);
        read(reader, index.carried(), values, index.columns().size());
        return values;
    }

    private static void read(KeyReader reader, List<Column> columns, @Nullable Object[] values, int first) {
        for (int i = 0; i < columns.size(); i++) {
            values[first + i] = reader.next(columns.get(i).type(), i == columns.size() - 1);
        }
    }
}
