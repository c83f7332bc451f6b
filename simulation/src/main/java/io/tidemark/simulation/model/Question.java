package io.tidemark.simulation.model;

import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Dice;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A lookup, and the same condition as a plain test of a row. */
public record Question(String index, List<Integer> positions, Condition condition, Manner manner) {
    public static Question of(Schema schema, Index index, Condition condition) {
        return new Question(index.name(), positionsOf(schema, index.spec().columns()), condition, Manner.PLAIN);
    }

    public static List<Integer> positionsOf(Schema schema, List<Column> columns) {
        return columns.stream().map(schema.columns()::indexOf).toList();
    }

    public static Question random(Dice dice, TableModel model, Schema schema, Index index) {
        return random(dice, model, schema, index.name(), index.spec());
    }

    /** Asks for values that rows have or once had. */
    public static Question random(Dice dice, TableModel model, Schema schema, String name, IndexSpec spec) {
        List<Integer> positions = positionsOf(schema, spec.columns());
        List<@Nullable Object[]> values = new ArrayList<>();
        for (int tries = dice.among(1, 2, 4, 30);
                tries > 0 && !model.everWritten().isEmpty();
                tries--) {
            List<@Nullable Object> value = Cells.pick(dice.oneOf(model.everWritten()), positions);
            if (!value.contains(null)) {
                values.add(value.toArray());
            }
        }
        Condition condition = new Condition.In(values);
        if (spec.layout() == Layout.SORTED && !values.isEmpty() && dice.chance(0.6)) {
            Object first = values.getFirst()[0];
            if (first instanceof String text && dice.nextBoolean()) {
                int length = dice.between(0, text.codePointCount(0, text.length()));
                condition = new Condition.Prefix(new Object[] {text.substring(0, text.offsetByCodePoints(0, length))});
            } else if (positions.size() == 1) {
                condition = dice.chance(0.3)
                        ? new Condition.IsNull()
                        : new Condition.Range(
                                dice.nextBoolean() ? null : values.getFirst(),
                                dice.nextBoolean() ? null : values.getLast());
            }
        }
        if (spec.layout() == Layout.SORTED && positions.size() > 1 && dice.chance(0.3)) {
            condition = new Condition.In(values.stream()
                    .map(value -> Arrays.copyOf(value, dice.between(1, 2)))
                    .toList());
        }
        return new Question(name, positions, condition, Manner.random(dice, schema, spec));
    }

    public Answer ask(TableReader reader, ReadOptions options) {
        return reader.lookup(index, _ -> condition, manner.applyTo(options));
    }

    /** Throws unless the reply has exactly the matching rows, in the manner that was asked for. */
    public void check(TableModel model, Reply reply) {
        model.check(this, reply.instant(), this::matches, manner::select, reply.rows());
        manner.check(this, reply);
    }

    public boolean matches(List<@Nullable Object> row) {
        List<@Nullable Object> value = Cells.pick(row, positions);
        Object first = value.getFirst();
        return switch (condition) {
            case Condition.In in -> in.values().stream().anyMatch(wanted -> Cells.equal(Arrays.asList(wanted), value));
            case Condition.Prefix prefix ->
                first instanceof String text && text.startsWith(String.valueOf(prefix.leading()[0]));
            case Condition.Range range ->
                first != null && order(first, range.from(), 1) >= 0 && order(first, range.to(), -1) < 0;
            case Condition.IsNull _ -> first == null;
            default -> throw new IllegalArgumentException("The model has no rule for " + condition);
        };
    }

    @Override
    public String toString() {
        Object asked = switch (condition) {
            case Condition.In in -> Arrays.deepToString(in.values().toArray());
            case Condition.Prefix prefix -> "prefix " + Arrays.toString(prefix.leading());
            case Condition.Range range -> Arrays.toString(range.from()) + " to " + Arrays.toString(range.to());
            default -> condition;
        };
        return "the lookup of " + asked + " in " + index + manner;
    }

    private static int order(Object value, @Nullable Object @Nullable [] bound, int ifOpen) {
        return bound == null ? ifOpen : Cells.compare(value, Objects.requireNonNull(bound[0]));
    }
}
