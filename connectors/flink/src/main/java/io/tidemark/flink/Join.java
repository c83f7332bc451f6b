package io.tidemark.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Set;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.types.logical.RowType;

/**
 * What one lookup join asks of a table.
 *
 * @param row the columns that it reads, among which are the keys
 * @param keys the columns that must equal a value, in the order in which Flink gives those
 * @param constants the columns whose value is a literal of the query
 */
record Join(TableOptions options, RowType row, List<String> keys, Set<String> constants) implements Serializable {
    ValidationException refusal(String why) {
        return new ValidationException("Cannot join " + options + " on " + keys + ": " + why);
    }
}
