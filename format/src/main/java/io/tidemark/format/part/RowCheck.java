package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks a writer's rows, so that a bad one is named before any of it reaches a file or an index. */
public final class RowCheck {
    private final List<Column> columns;

    public RowCheck(List<Column> columns) {
        this.columns = columns;
    }

    /** A copy that stays as it is, even if the writer reuses its arrays, lists and maps. */
    public Object[] copyOf(Object[] row, long number) {
        if (row.length != columns.size()) {
            throw ErrorCode.INVALID.error("Invalid row " + number + ": it has " + row.length + " values. Expected "
                    + columns.stream().map(Column::name).collect(Collectors.joining(", ")));
        }
        Object[] copy = new Object[row.length];
        for (int i = 0; i < copy.length; i++) {
            Column column = columns.get(i);
            try {
                if (row[i] != null) {
                    Values.checkClass(column.type(), row[i]);
                    copy[i] = column.type().nested() ? Objects.requireNonNull(copyOfNested(row[i])) : copyOf(row[i]);
                } else if (column.required()) {
                    throw ErrorCode.INVALID.error("A value is required");
                }
            } catch (TidemarkException e) {
                throw ErrorCode.INVALID.error(
                        "Invalid row " + number + ", column '" + column.name() + "': " + e.getMessage(), e);
            }
        }
        return copy;
    }

    private static Object copyOf(Object value) {
        return value instanceof byte[] bytes ? bytes.clone() : value;
    }

    private static @Nullable Object copyOfNested(@Nullable Object value) {
        if (value instanceof List<?> list) {
            return list.stream().map(RowCheck::copyOfNested).toList();
        }
        if (value instanceof Map<?, ?> map) {
            Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
            map.forEach((key, element) -> copy.put(copyOfNested(key), copyOfNested(element)));
            return copy;
        }
        return value == null ? null : copyOf(value);
    }
}
