package io.tidemark.format.key;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the keys of rows as they are written. */
public final class KeyBatchBuilder {
    /** @param inRoot the position is that of the table's column around the field */
    private record Part(
            Column column,
            int position,
            boolean inRoot,
            boolean inList,
            Type type,
            @Nullable UnaryOperator<@Nullable Object> keyed,
            @Nullable TextMapper functions) {
        @Nullable
        Object valueIn(@Nullable Object[] row) {
            Object value = inRoot ? FieldPaths.valueIn(row[position], column) : row[position];
            return keyed == null ? value : keyed.apply(value);
        }
    }

    /** In place of an element's number, for a null that stands in for a list with none. */
    private static final int NO_ELEMENT = -1;

    private final Part[] parts;
    private final @Nullable Object[] values;
    private final KeyBuffer keys;
    private final @Nullable ElementKeys elements;
    private final @Nullable KeySplitter splitter;

    /** Takes {@code keyColumns} from rows that hold {@code rowColumns}. */
    public KeyBatchBuilder(List<Column> rowColumns, List<Column> keyColumns) {
        this(rowColumns, keyColumns, Map.of(), Map.of(), new KeyBuffer());
    }

    /** The maps' keys and the functions are by the column's place in the key. */
    public KeyBatchBuilder(
            List<Column> rowColumns,
            List<Column> keyColumns,
            Map<Integer, String> mapKeys,
            Map<Integer, List<TextFunction>> functions,
            KeyBuffer keys) {
        this.keys = keys;
        List<Column> flat = KeyEncoder.flat(KeyedValues.inPlaceOfMaps(keyColumns, mapKeys));
        this.parts = new Part[flat.size()];
        this.splitter = KeySplitter.of(functions, parts.length);
        this.values = new Object[parts.length];
        this.elements = splitter != null || keyColumns.stream().anyMatch(Column::inList)
                ? new ElementKeys(keyColumns, keys, keys.memory())
                : null;
        List<Integer> rowIds = rowColumns.stream().map(Column::id).toList();
        for (int i = 0; i < parts.length; i++) {
            Column column = keyColumns.get(i);
            boolean inRoot = !rowIds.contains(column.id());
            int position = rowIds.indexOf(inRoot ? column.rootId() : column.id());
            if (position < 0) {
                throw new IllegalArgumentException("The rows " + rowColumns + " lack one of " + keyColumns);
            }
            List<TextFunction> applied = functions.get(i);
            parts[i] = new Part(
                    column,
                    position,
                    inRoot,
                    column.inList(),
                    flat.get(i).type(),
                    mapKeys.containsKey(i) ? KeyedValues.reader(column, Objects.requireNonNull(mapKeys.get(i))) : null,
                    applied == null ? null : new TextMapper(applied, keys.memory()));
        }
    }

    public void add(@Nullable Object[] row) {
        ElementKeys distinct = elements;
        if (distinct != null) {
            putKeys(row, () -> distinct.endKey(KeyFilter.ANY));
            distinct.endRow();
        } else {
            putKeys(row, keys::endKey);
        }
    }

    /** Gives a row's keys one by one, equal ones too, and keeps none. So its list may have any length. */
    public void visit(@Nullable Object[] row, int position, KeyVisitor visitor) {
        clear();
        putKeys(row, () -> {
            visitor.visit(position, keys.batch().bytes(), 0, keys.sizeInBytes());
            keys.clear();
        });
    }

    private void putKeys(@Nullable Object[] row, Runnable afterEach) {
        keys.discardUnfinished();
        int count = 0;
        for (int i = 0; i < parts.length; i++) {
            values[i] = parts[i].valueIn(row);
            count = parts[i].inList() && values[i] instanceof List<?> list ? list.size() : count;
        }
        boolean standIn = count == 0 && (elements == null || elements.keyForEveryRow());
        for (int element = standIn ? NO_ELEMENT : 0; element < count; element++) {
            put(element);
            if (splitter == null) {
                afterEach.run();
            } else {
                for (splitter.take(keys); splitter.putNext(keys); ) {
                    afterEach.run();
                }
            }
        }
    }

    private void put(int element) {
        for (int i = 0; i < parts.length; i++) {
            Type type = parts[i].type();
            TextMapper functions = parts[i].functions();
            Object value = values[i];
            if (parts[i].inList() && value instanceof List<?> list) {
                value = element == NO_ELEMENT ? null : list.get(element);
            }
            if (functions != null && value != null) {
                value = functions.apply(value);
            }
            // An index may hold an int column as a long, so that the column can be widened.
            if (type == Type.Primitive.LONG && value instanceof Integer narrow) {
                value = narrow.longValue();
            }
            keys.put(type, value, i == parts.length - 1);
            if (splitter != null) {
                splitter.afterTerm(i, keys);
            }
        }
    }

    public int count() {
        return keys.count();
    }

    public int sizeInBytes() {
        return keys.sizeInBytes();
    }

    /** The keys added since {@link #clear}, as a view that lasts until the next change. */
    public KeyBatch batch() {
        return elements == null ? keys.batch() : elements.batch();
    }

    public void clear() {
        keys.clear();
        if (elements != null) {
            elements.clear();
        }
    }
}
