package io.tidemark.engine.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/** Reads each live row of a selection once, and no more of it than it must. */
final class MatchingRows {
    /** Values of these types that are equal are the same, which is not so for zeros of floats. */
    private static final Set<Type> EXACT = Set.of(
            Type.Primitive.STRING, Type.Primitive.INT, Type.Primitive.LONG, Type.Primitive.DATE, Type.Primitive.UUID);

    private MatchingRows() {}

    /** The consumer gets a row and its address. */
    static void forEach(RowFiles.Request request, ReadOptions options, ObjLongConsumer<Object[]> consumer) {
        spareTheKeys(request);
        List<Matches> cover = request.selection().cheapest().orElseThrow();
        Set<Long> seen = new HashSet<>();
        for (Matches matches : cover) {
            Map<Column, Object> known = fixedBy(matches.probe(), request.columns());
            List<Column> fetched = request.columns().stream()
                    .filter(column -> !known.containsKey(column))
                    .toList();
            int[] places = fetched.stream().mapToInt(request.columns()::indexOf).toArray();
            Object[] blank = request.columns().stream().map(known::get).toArray();
            try (Answer answer = request.selection()
                    .lookUp(request.reader(), matches, optionsFor(options.withAt(request.at()), fetched))) {
                if (!fetched.isEmpty() && !answer.columns().equals(fetched)) {
                    throw ErrorCode.REFUSED.error("The table's columns have changed");
                }
                answer.forEachRemaining(values -> {
                    if (cover.size() == 1 || seen.add(answer.lastAddress())) {
                        Object[] row = blank.clone();
                        for (int i = 0; i < places.length; i++) {
                            row[places[i]] = values[i];
                        }
                        consumer.accept(row, answer.lastAddress());
                    }
                });
            }
        }
    }

    /** Only its key can tell whether unsettled commits have killed a row, and keys are often the largest column. */
    private static void spareTheKeys(RowFiles.Request request) {
        if (request.selection().rows() > Selection.FEW_ROWS
                && !request.covered()
                && !request.columns().containsAll(request.state().schema().keyColumns())
                && request.state().tail().unsettledBy(request.at())) {
            request.reader().source().settle(request.at(), false);
        }
    }

    /** The values that all matches have. To fetch one from another writer's file can mean a dictionary of a megabyte. */
    private static Map<Column, Object> fixedBy(Probe probe, List<Column> columns) {
        Map<Column, Object> known = new HashMap<>();
        if (probe.condition() instanceof Condition.In in && in.values().size() == 1) {
            List<Column> indexed = probe.index().spec().terms().leadingColumns().stream()
                    .limit(in.values().getFirst().length)
                    .toList();
            for (Column column : columns) {
                for (int i = 0; i < indexed.size(); i++) {
                    if (indexed.get(i).id() == column.id()
                            && indexed.get(i).type().equals(column.type())
                            && EXACT.contains(column.type())
                            && in.values().getFirst()[i] instanceof Object value) {
                        known.put(column, value);
                    }
                }
            }
        }
        return known;
    }

    private static ReadOptions optionsFor(ReadOptions options, List<Column> columns) {
        return columns.isEmpty()
                ? options.withAddresses()
                : options.withColumns(columns.stream().map(Column::name).toList());
    }
}
