package io.tidemark.format.run;

import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads some columns from the keys of a sorted index's entries, as a scan would give them. Safe to share. */
public final class EntryDecoder {
    private static final Object UNREADABLE = new Object();

    private final IndexSpec index;
    private final List<Column> wanted;
    private final int[] places;
    private final int firstPlace;
    private final int endPlace;

    /** The index must {@linkplain IndexSpec#holds hold} the columns. */
    public EntryDecoder(IndexSpec index, List<Column> wanted) {
        this.index = index;
        this.wanted = wanted;
        this.places = wanted.stream().mapToInt(index::placeOf).toArray();
        this.firstPlace = Arrays.stream(places).min().orElse(0);
        this.endPlace = Arrays.stream(places).max().orElse(-1) + 1;
    }

    /** Throws {@link IllegalArgumentException} for a wanted value that its file held but its type cannot. */
    public void requireReadable(Object[] decoded) {
        for (int i = 0; i < decoded.length; i++) {
            if (UNREADABLE.equals(decoded[i])) {
                throw new IllegalArgumentException("column '" + wanted.get(i).name() + "' cannot hold it");
            }
        }
    }

    public Object[] decode(byte[] entry) {
        Object[] row = decodeUnchecked(entry);
        requireReadable(row);
        return row;
    }

    /** For a row that may yet prove dead. A live one must pass {@link #requireReadable}. */
    @SuppressWarnings("NullAway") // Rows hold nulls, though their declared type cannot say so everywhere.
    public Object[] decodeUnchecked(byte[] entry) {
        Object[] row = new Object[places.length];
        if (row.length > 0) {
            Object[] all = values(entry);
            for (int i = 0; i < row.length; i++) {
                // A followed table's index holds an int as a long.
                row[i] = wanted.get(i).type() == Type.Primitive.INT && all[places[i]] instanceof Long wide
                        ? (Object) Math.toIntExact(wide)
                        : all[places[i]];
            }
        }
        return row;
    }

    /** By place, as far as they are wanted. */
    private @Nullable Object[] values(byte[] entry) {
        @Nullable Object[] values = new Object[endPlace];
        int indexed = index.terms().size();
        if (firstPlace < indexed) {
            byte[] key = index.covering()
                    ? (byte[]) Objects.requireNonNull(new KeyReader(entry, 0).next(Type.Primitive.BINARY, false))
                    : entry;
            read(new KeyReader(key, 0), index.terms().values(), values, 0);
        }
        if (endPlace > indexed) {
            read(new KeyReader(entry, CoveringKeys.endOfKey(entry, 0, entry.length)), index.carried(), values, indexed);
        }
        return values;
    }

    private static void read(KeyReader reader, List<Column> columns, @Nullable Object[] values, int first) {
        for (int i = 0; i < columns.size() && first + i < values.length; i++) {
            Type type = columns.get(i).type();
            boolean last = i == columns.size() - 1;
            values[first + i] = reader.skipsUnreadable(type, last) ? UNREADABLE : reader.next(type, last);
        }
    }
}
