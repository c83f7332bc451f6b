package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import java.util.List;
import java.util.stream.Collectors;

/** A table's columns, and the ids of those that make its record key. */
public record Schema(List<Column> columns, List<Integer> key) {
    public Schema {
        columns = List.copyOf(columns);
        key = List.copyOf(key);
    }

    public boolean keyed() {
        return !key.isEmpty();
    }

    public List<Column> keyColumns() {
        return key.stream().map(this::column).toList();
    }

    public Column column(int id) {
        return columns.stream().filter(column -> column.id() == id).findFirst().orElseThrow();
    }

    public Column column(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> ErrorCode.INVALID.error("Unknown column '" + name + "'. The table has "
                        + columns.stream().map(Column::name).collect(Collectors.joining(", "))));
    }
}
