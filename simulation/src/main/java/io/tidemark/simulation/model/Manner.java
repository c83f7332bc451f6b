package io.tidemark.simulation.model;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Violation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which columns a lookup asks for, and in which order of rows.
 *
 * @param columns none for all. Otherwise the index has them, so the lookup is covered.
 */
public record Manner(List<ModelTerm> columns, ReadOptions.Order order) {
    public static final Manner PLAIN = new Manner(List.of(), ReadOptions.Order.CHEAPEST);

    static Manner random(Dice dice, Schema schema, IndexSpec index) {
        List<ModelTerm> columns = index.included() instanceof Included included && dice.chance(0.7)
                ? Stream.of(
                                index.terms().readableValues(),
                                included.askedColumns(),
                                dice.nextBoolean() ? schema.keyColumns() : List.<Column>of())
                        .flatMap(List::stream)
                        .map(column -> ModelTerm.of(schema, column.name()))
                        .distinct()
                        .toList()
                : List.of();
        return new Manner(
                columns,
                index.layout() == Layout.SORTED && dice.chance(0.4)
                        ? dice.among(ReadOptions.Order.INDEX, ReadOptions.Order.DESCENDING)
                        : ReadOptions.Order.CHEAPEST);
    }

    public boolean covered() {
        return !columns.isEmpty();
    }

    ReadOptions applyTo(ReadOptions options) {
        ReadOptions chosen = covered() ? options.withColumns(names()) : options;
        return order.ofIndex() ? chosen.withOrder(order) : chosen;
    }

    List<@Nullable Object> select(List<@Nullable Object> row) {
        return covered()
                ? Cells.row(columns.stream()
                        .flatMap(column -> column.valuesIn(row).stream())
                        .toArray())
                : row;
    }

    void check(Question question, Reply reply) {
        boolean oneKey = question.condition() instanceof Condition.In in
                ? in.values().size() == 1
                        && in.values().getFirst().length == question.terms().size()
                : question.condition() instanceof Condition.IsNull
                        && question.terms().size() == 1;
        // Only the row tells which of its elements comes first, unless the entries are few enough to sort by address.
        boolean needsRows = !oneKey && question.terms().stream().anyMatch(ModelTerm::inList);
        Violation.unless(
                !covered() || needsRows || reply.stats().dataReads() == 0, () -> "Rows were fetched for " + question);
        if (!order.ofIndex() || (covered() && !columns.containsAll(question.terms()))) {
            return;
        }
        List<Integer> indexed = question.terms().stream().map(columns::indexOf).toList();
        List<List<@Nullable Object>> keys = reply.rows().stream()
                .map(row -> covered()
                        ? Cells.pick(row, indexed)
                        : question.matchingKeys(row).min(this::compare).orElseThrow())
                .toList();
        for (int row = 1; row < keys.size(); row++) {
            List<@Nullable Object> before = keys.get(row - 1);
            List<@Nullable Object> after = keys.get(row);
            Violation.unless(compare(before, after) <= 0, () -> before + " came before " + after + " in " + question);
        }
    }

    private int compare(List<@Nullable Object> one, List<@Nullable Object> other) {
        Comparator<@Nullable Object> byValue = Comparator.nullsFirst(Cells::compare);
        int sign = Arrays.compare(one.toArray(), other.toArray(), byValue);
        return order == ReadOptions.Order.DESCENDING ? -sign : sign;
    }

    private List<String> names() {
        return columns.stream().map(ModelTerm::text).toList();
    }

    @Override
    public String toString() {
        return (covered() ? " for " + names() : "") + (order.ofIndex() ? " in the order " + order : "");
    }
}
