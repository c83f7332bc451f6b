package io.tidemark.format.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table's columns, and the ids of those that make its record key.
 *
 * @param reservedIds ids up to this one are not given to new columns, because imported files may hold dropped ones
 * @param latestBy the id of the column whose greatest value decides which of a key's rows is live, or 0 if the last one is
 */
public record Schema(
        List<Column> columns,
        List<Integer> key,
        int reservedIds,

        @Since(Schema.LEVEL_OF_LATEST_BY) @JsonProperty("latestBy") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int latestBy) {
    public static final int LEVEL_OF_LATEST_BY = 6;

    public Schema {
        columns = List.copyOf(columns);
        key = List.copyOf(key);
    }

    public Schema(List<Column> columns, List<Integer> key) {
        this(columns, key, 0);
    }

    public Schema(List<Column> columns, List<Integer> key, int reservedIds) {
        this(columns, key, reservedIds, 0);
    }

    public Schema withLatestBy(int columnId) {
        return new Schema(columns, key, reservedIds, columnId);
    }

    /** Whether it has a {@link #latestBy}. */
    public boolean ranked() {
        return latestBy != 0;
    }

    /** The ids of the columns that decide which row is live. A time that is cut there could make one row replace another. */
    public List<Integer> decidingIds() {
        return ranked() ? Stream.concat(key.stream(), Stream.of(latestBy)).toList() : key;
    }

    public Column rankColumn() {
        return column(latestBy);
    }

    public int lastColumnId() {
        return Math.max(reservedIds, Schemas.highestId(columns));
    }

    public boolean keyed() {
        return !key.isEmpty();
    }

    public List<Column> keyColumns() {
        return key.size() == 1
                ? List.of(column(key.get(0)))
                : key.stream().map(this::column).toList();
    }

    public Column column(int id) {
        for (Column column : columns) {
            if (column.id() == id) {
                return column;
            }
        }
        throw new NoSuchElementException("No column has the id " + id);
    }

    public Column column(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> ErrorCode.INVALID.error("Unknown column '" + name + "'. The table has "
                        + columns.stream().map(Column::name).collect(Collectors.joining(", "))));
    }

    /** Whether these are the record key's columns, in any order. */
    public boolean isKey(List<Column> some) {
        return new HashSet<>(some).equals(new HashSet<>(keyColumns()));
    }
}
