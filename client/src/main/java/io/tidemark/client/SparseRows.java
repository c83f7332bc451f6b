package io.tidemark.client;

import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A program's rows. As they pass, it notes the fields that the map of a struct does not name. */
record SparseRows(Iterator<Object[]> rows, List<Column> columns, Omissions omissions) implements Iterator<Object[]> {
    @Override
    public boolean hasNext() {
        return rows.hasNext();
    }

    @Override
    public Object[] next() {
        Object[] row = rows.next();
        BitSet leftOut = new BitSet(0);
        // A row of the wrong shape is refused later, by its number.
        for (int i = 0; i < Math.min(row.length, columns.size()); i++) {
            note(columns.get(i).type(), row[i], leftOut);
        }
        omissions.addRow(leftOut);
        return row;
    }

    private static void note(Type type, @Nullable Object value, BitSet leftOut) {
        if (type instanceof Type.Struct struct && value instanceof Map<?, ?> fields) {
            for (Column field : struct.fields()) {
                if (fields.containsKey(field.name())) {
                    note(field.type(), fields.get(field.name()), leftOut);
                } else {
                    leftOut.set(field.id());
                }
            }
        } else if (type instanceof Type.ListOf list && value instanceof List<?> elements) {
            elements.forEach(element -> note(list.element().type(), element, leftOut));
        } else if (type instanceof Type.MapOf map && value instanceof Map<?, ?> entries) {
            entries.forEach((key, element) -> {
                note(map.key().type(), key, leftOut);
                note(map.value().type(), element, leftOut);
            });
        }
    }
}
