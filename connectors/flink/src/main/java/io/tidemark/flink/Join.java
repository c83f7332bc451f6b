package io.tidemark.flink;

import java.io.Serializable;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.types.logical.DateType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.RowType.RowField;

/**
 * What one lookup join asks of a table.
 *
 * @param row the columns that it reads, among which are the keys
 * @param keys the columns that must equal a value, in the order in which Flink gives those, and then those of the days
 * @param constants the columns whose value is a literal of the query
 * @param days the values of the last keys, of which Flink knows nothing
 * @param shown how many of the row's first columns Flink wants
 */
record Join(
        TableOptions options, RowType row, List<String> keys, Set<String> constants, List<LocalDate> days, int shown)
        implements Serializable {
    Join(TableOptions options, RowType row, List<String> keys, Set<String> constants) {
        this(options, row, keys, constants, List.of(), row.getFieldCount());
    }

    /** With one more condition, on a column that Flink may not ask for. */
    Join onDay(String column, LocalDate day) {
        List<RowField> fields = new ArrayList<>(row.getFields());
        if (!row.getFieldNames().contains(column)) {
            fields.add(new RowField(column, new DateType()));
        }
        return new Join(options, new RowType(fields), with(keys, column), constants, with(days, day), shown);
    }

    private static <T> List<T> with(List<T> first, T last) {
        return Stream.concat(first.stream(), Stream.of(last)).toList();
    }

    ValidationException refusal(String why) {
        return new ValidationException("Cannot join " + options + " on " + keys + ": " + why);
    }
}
