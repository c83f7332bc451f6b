package io.tidemark.node.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.query.Query;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.node.http.Fields;
import io.tidemark.timeline.state.TableState;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Optional;

/**
 * An engine's {@code ORDER BY ... LIMIT} on a whole table. It becomes a range that ends at the last of those rows, so all ties
 * come with them, and the engine sorts as it always does.
 */
record FirstRows(Column column, long rows, boolean descending, boolean nullsFirst) {
    static final String FIELD = "first";

    private static final long MOST_ROWS = 10_000;

    /** Empty if no index has that order. Engines differ on the place of NaN and of the zeros. */
    static Optional<FirstRows> in(Fields request, TableState table, IndexedFilter indexed) {
        Fields first = new Fields(
                request.value(FIELD).orElseThrow(), List.of("field", "type", "rows", "descending", "nulls_first"));
        long id = IndexedFilter.fieldIn(first);
        long rows = first.integer("rows", 1).orElseThrow(() -> ErrorCode.INVALID.error("Missing field 'rows'"));
        return table.schema().columns().stream()
                .filter(column -> column.id() == id && rows <= MOST_ROWS && indexed.compares(first))
                .filter(column -> column.type() != Type.Primitive.FLOAT && column.type() != Type.Primitive.DOUBLE)
                .filter(column -> table.indexes().values().stream()
                        .anyMatch(index -> index.ready()
                                && index.spec().layout() == Layout.SORTED
                                && index.spec().terms().leadingColumns().stream()
                                        .limit(1)
                                        .anyMatch(leading -> leading.id() == id)))
                .map(column -> new FirstRows(column, rows, first.flag("descending"), first.flag("nulls_first")))
                .findFirst();
    }

    /** Holds for each of those rows at that instant. */
    Filter asFilter(TableReader reader, long at, Query.Memory memory) {
        IndexTerms term = IndexTerms.of(List.of(column));
        Query values = new Query(
                new Filter.Comparison(term, new Condition.Range(null, true, null, false)),
                List.of(new Query.Order(term, descending)),
                null,
                false);
        Object last = null;
        long found = 0;
        ReadOptions options = ReadOptions.LATEST
                .withAt(at)
                .withColumns(List.of(column.name()))
                .withLimit(rows);
        try (Answer answer = Query.rows(reader, options, _ -> values, memory)) {
            if (!answer.columns().equals(List.of(column))) {
                throw new NoHelp(NoHelp.Reason.SNAPSHOT_UNKNOWN, "The table's columns have changed");
            }
            for (; answer.hasNext(); found++) {
                last = answer.next()[0];
            }
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.REFUSED
                    ? new NoHelp(NoHelp.Reason.NO_INDEX, String.valueOf(e.getMessage()))
                    : e;
        }
        if (last == null || found < rows) {
            throw new NoHelp(NoHelp.Reason.TOO_MANY, "The limit takes all of the table's values");
        }
        Filter range = descending
                ? Filter.Comparison.from(term, widened(last, -1), true)
                : Filter.Comparison.to(term, widened(last, 1), true);
        return nullsFirst ? new Filter.AnyOf(List.of(range, Filter.Comparison.isNull(term))) : range;
    }

    /** An engine may round the nanoseconds that an index cuts off. */
    private Object widened(Object end, int micros) {
        return end instanceof Temporal time && time.isSupported(ChronoUnit.MICROS)
                ? time.plus(micros, ChronoUnit.MICROS)
                : end;
    }
}
