package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Row;
import io.tidemark.format.key.KeyedValues;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes a term's one value from a row, before its functions. */
record TermValue(int position, UnaryOperator<@Nullable Object> inField) {
    static TermValue of(IndexTerms term, List<Column> columns) {
        Column field = term.fields().getFirst();
        return new TermValue(
                columns.indexOf(field),
                term.keys().get(0) instanceof String key ? KeyedValues.reader(field, key) : value -> value);
    }

    @Nullable
    Object in(Row row) {
        return inField.apply(row.values()[position]);
    }
}
