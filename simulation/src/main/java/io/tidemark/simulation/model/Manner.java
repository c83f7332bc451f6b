package io.tidemark.simulation.model;

import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which columns a lookup asks for, and in which order of rows.
 *
 * @param names none for all. Otherwise the index has them, so the lookup is covered.
 * @param positions of those in a whole row
 */
public record Manner(List<String> names, List<Integer> positions, boolean inIndexOrder, boolean descending) {
    public static final Manner PLAIN = new Manner(List.of(), List.of(), false, false);

    static Manner random(Dice dice, Schema schema, IndexSpec index) {
        List<Column> columns = index.included() instanceof Included included && dice.chance(0.7)
                ? Stream.of(
                                index.columns(),
                                included.askedColumns(),
                                dice.nextBoolean() ? schema.keyColumns() : List.<Column>of())
                        .flatMap(List::stream)
                        .distinct()
                        .toList()
                : List.of();
        double order = index.layout() == Layout.SORTED ? dice.nextDouble() : 1;
        return new Manner(
                columns.stream().map(Column::name).toList(),
                Question.positionsOf(schema, columns),
                order < 0.4,
                order < 0.2);
    }

    public boolean covered() {
        return !names.isEmpty();
    }

    ReadOptions applyTo(ReadOptions options) {
        ReadOptions chosen = covered() ? options.withColumns(names) : options;
        return inIndexOrder
                ? chosen.withOrder(descending ? ReadOptions.Order.DESCENDING : ReadOptions.Order.INDEX)
                : chosen;
    }

    List<@Nullable Object> select(List<@Nullable Object> row) {
        return covered() ? Cells.row(Cells.pick(row, positions).toArray()) : row;
    }

    void check(Question question, Reply reply) {
        Violation.unless(!covered() || reply.stats().dataReads() == 0, () -> "Rows were fetched for " + question);
        List<Integer> indexed = covered()
                ? IntStream.range(0, question.positions().size()).boxed().toList()
                : question.positions();
        Comparator<@Nullable Object> byValue = Comparator.nullsFirst(Cells::compare);
        for (int row = 1; inIndexOrder && row < reply.rows().size(); row++) {
            List<@Nullable Object> before = Cells.pick(reply.rows().get(row - 1), indexed);
            List<@Nullable Object> after = Cells.pick(reply.rows().get(row), indexed);
            int order = IntStream.range(0, indexed.size())
                    .map(column -> byValue.compare(before.get(column), after.get(column)))
                    .filter(sign -> sign != 0)
                    .findFirst()
                    .orElse(0);
            Violation.unless(
                    descending ? order >= 0 : order <= 0, () -> before + " came before " + after + " in " + question);
        }
    }

    @Override
    public String toString() {
        return (covered() ? " for " + names : "")
                + (inIndexOrder ? " in its order" : "")
                + (descending ? ", backwards" : "");
    }
}
