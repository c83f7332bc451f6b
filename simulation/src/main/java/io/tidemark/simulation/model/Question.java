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
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A lookup, and the same condition as a plain test of a row. */
public record Question(String index, List<ModelTerm> terms, Condition condition, Manner manner) {
    public static Question of(Schema schema, Index index, Condition condition) {
        return new Question(index.name(), termsOf(schema, index.spec()), condition, Manner.PLAIN);
    }

    public static List<Integer> positionsOf(Schema schema, List<Column> columns) {
        return columns.stream().map(schema.columns()::indexOf).toList();
    }

    private static List<ModelTerm> termsOf(Schema schema, IndexSpec spec) {
        return spec.terms().texts().stream()
                .map(text -> ModelTerm.of(schema, text))
                .toList();
    }

    /** One for each element. A row with none has a null in its place, unless the list comes first. */
    private static List<List<@Nullable Object>> keysOf(List<ModelTerm> terms, List<@Nullable Object> row) {
        int elements = terms.stream()
                .filter(ModelTerm::inList)
                .mapToInt(term -> term.valuesIn(row).size())
                .max()
                .orElse(0);
        List<List<@Nullable Object>> keys = new ArrayList<>();
        for (int element = 0; element < Math.max(elements, terms.getFirst().inList() ? 0 : 1); element++) {
            List<@Nullable Object> key = new ArrayList<>();
            for (ModelTerm term : terms) {
                List<@Nullable Object> values = term.valuesIn(row);
                key.add(values.isEmpty() ? null : values.get(term.inList() ? element : 0));
            }
            keys.add(key);
        }
        return keys;
    }

    /** Under a function, a user types text in any way. */
    private static @Nullable Object[] asTyped(List<ModelTerm> terms, List<@Nullable Object> key) {
        @Nullable Object[] typed = key.toArray();
        for (int i = 0; i < typed.length; i++) {
            if (terms.get(i).text().startsWith("lower(") && typed[i] instanceof String text) {
                typed[i] = text.toUpperCase(Locale.ROOT);
            }
        }
        return typed;
    }

    public static Question random(Dice dice, TableModel model, Schema schema, Index index) {
        return random(dice, model, schema, index.name(), index.spec());
    }

    /** Asks for values that rows have or once had. */
    public static Question random(Dice dice, TableModel model, Schema schema, String name, IndexSpec spec) {
        List<ModelTerm> terms = termsOf(schema, spec);
        List<@Nullable Object[]> values = new ArrayList<>();
        for (int tries = dice.among(1, 2, 4, 30);
                tries > 0 && !model.everWritten().isEmpty();
                tries--) {
            for (List<@Nullable Object> key : keysOf(terms, dice.oneOf(model.everWritten()))) {
                if (!key.contains(null)) {
                    values.add(asTyped(terms, key));
                }
            }
        }
        Condition condition = new Condition.In(values);
        if (spec.layout() == Layout.SORTED && !values.isEmpty() && dice.chance(0.6)) {
            Object first = values.getFirst()[0];
            if (first instanceof String text && dice.nextBoolean()) {
                int length = dice.between(0, text.codePointCount(0, text.length()));
                condition = new Condition.Prefix(new Object[] {text.substring(0, text.offsetByCodePoints(0, length))});
            } else if (terms.size() == 1) {
                condition = dice.chance(0.3)
                        ? new Condition.IsNull()
                        : new Condition.Range(
                                dice.nextBoolean() ? null : values.getFirst(),
                                dice.nextBoolean() ? null : values.getLast());
            }
        }
        if (spec.layout() == Layout.SORTED && terms.size() > 1 && dice.chance(0.3)) {
            condition = new Condition.In(values.stream()
                    .map(value -> Arrays.copyOf(value, dice.between(1, 2)))
                    .toList());
        }
        return new Question(name, terms, condition, Manner.random(dice, schema, spec));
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
        return matchingKeys(row).findAny().isPresent();
    }

    Stream<List<@Nullable Object>> matchingKeys(List<@Nullable Object> row) {
        return keysOf(terms, row).stream().filter(this::matchesKey);
    }

    private List<@Nullable Object> asked(@Nullable Object[] typed) {
        List<@Nullable Object> asked = new ArrayList<>();
        for (int i = 0; i < typed.length; i++) {
            asked.add(terms.get(i).asked(typed[i]));
        }
        return asked;
    }

    private boolean matchesKey(List<@Nullable Object> value) {
        Object first = value.getFirst();
        return switch (condition) {
            case Condition.In in -> in.values().stream().anyMatch(wanted -> Cells.equal(asked(wanted), value));
            case Condition.Prefix prefix ->
                first instanceof String text
                        && text.startsWith(
                                String.valueOf(asked(prefix.leading()).getFirst()));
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

    private int order(Object value, @Nullable Object @Nullable [] bound, int ifOpen) {
        return bound == null
                ? ifOpen
                : Cells.compare(value, Objects.requireNonNull(asked(bound).getFirst()));
    }
}
