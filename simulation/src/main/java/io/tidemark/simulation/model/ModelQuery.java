package io.tidemark.simulation.model;

import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.query.Query;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query, and what it means for the model's rows.
 *
 * @param columns none for all
 */
public record ModelQuery(
        Part where, List<Sort> order, List<ModelTerm> groups, int rowsOfAGroup, List<ModelTerm> columns) {
    private static final List<String> SINGLE = List.of("id", "leg", "serial", "tag", "lower(tag)", "load.code");
    private static final List<String> ANY = List.of("id", "leg", "tag", "load.code", "lower(load.parcels[].code)");
    private static final Part EVERY_ROW = new Part("and", List.of(), null);

    public record Sort(ModelTerm term, boolean descending) {}

    /** @param word {@code and}, {@code or} or {@code not}, unless it is one condition */
    public record Part(
            String word, List<Part> parts, @Nullable Question condition) {
        /** Null is SQL's unknown. */
        @Nullable
        Boolean holds(List<@Nullable Object> row) {
            if (condition != null) {
                ModelTerm term = condition.terms().getFirst();
                boolean compares = !(condition.condition() instanceof Condition.IsNull
                        || (condition.condition() instanceof Condition.In in
                                && in.values().isEmpty()));
                return compares && !term.inList() && term.valuesIn(row).getFirst() == null
                        ? null
                        : (Boolean) condition.matches(row);
            }
            List<@Nullable Boolean> each = new ArrayList<>();
            parts.forEach(part -> each.add(part.holds(row)));
            boolean deciding = !word.equals("and");
            if (each.contains(deciding)) {
                return word.equals("or");
            }
            return each.contains(null) ? null : (Boolean) !word.equals("or");
        }

        Filter filter(Schema schema) {
            if (condition != null) {
                return new Filter.Comparison(termOf(schema, condition.index()), condition.condition());
            }
            List<Filter> filters =
                    parts.stream().map(part -> part.filter(schema)).toList();
            return switch (word) {
                case "and" -> new Filter.AllOf(filters);
                case "or" -> Filter.anyOf(filters);
                default -> new Filter.Not(filters.getFirst());
            };
        }

        @Override
        public String toString() {
            return condition == null ? word + parts : condition.toString();
        }
    }

    /** Most of its terms are those of ready indexes. */
    public static ModelQuery random(Dice dice, TableModel model, TableState state) {
        Schema schema = state.schema();
        List<String> indexed = state.indexes().values().stream()
                .filter(Index::ready)
                .flatMap(index -> index.spec().terms().texts().stream())
                // An index also answers for the text under its functions.
                .map(term -> dice.chance(0.3) ? withoutFunctions(term) : term)
                .toList();
        Supplier<String> any = () -> dice.oneOf(indexed.isEmpty() || dice.chance(0.2) ? ANY : indexed);
        Supplier<ModelTerm> single = () -> {
            ModelTerm term = ModelTerm.of(schema, any.get());
            return term.inList() ? ModelTerm.of(schema, dice.oneOf(SINGLE)) : term;
        };
        List<Sort> order = Stream.generate(() -> new Sort(single.get(), dice.nextBoolean()))
                .limit(dice.among(0, 1, 1, 2))
                .toList();
        List<ModelTerm> groups =
                Stream.generate(single).limit(dice.among(0, 0, 0, 1, 2)).toList();
        List<ModelTerm> columns = dice.nextBoolean()
                ? List.of()
                : Stream.of(order.stream().map(Sort::term), groups.stream(), Stream.of(single.get()))
                        .flatMap(terms -> terms)
                        .map(term -> ModelTerm.of(
                                schema, schema.columns().get(term.position()).name()))
                        .distinct()
                        .toList();
        Part where = dice.chance(0.15) ? EVERY_ROW : randomPart(dice, model, schema, any, 2);
        return new ModelQuery(where, order, groups, dice.between(1, 2), columns);
    }

    /** It has the order of an index's first term, whose ties it breaks by another. Few random queries get that plan. */
    public static ModelQuery inOrderOf(Dice dice, Schema schema, IndexSpec index) {
        Supplier<ModelTerm> single = () -> ModelTerm.of(schema, dice.oneOf(SINGLE));
        List<Sort> order = Stream.of(ModelTerm.of(schema, index.terms().texts().getFirst()), single.get())
                .distinct()
                .map(term -> new Sort(term, dice.nextBoolean()))
                .toList();
        List<ModelTerm> groups = dice.nextBoolean() ? List.of() : List.of(single.get());
        return new ModelQuery(EVERY_ROW, order, groups, dice.between(1, 2), List.of());
    }

    /** It has one condition, on the text under the functions of an index's first term. */
    public static ModelQuery underFunctionsOf(Dice dice, TableModel model, Schema schema, IndexSpec index) {
        String text = withoutFunctions(index.terms().texts().getFirst());
        return new ModelQuery(randomPart(dice, model, schema, () -> text, 0), List.of(), List.of(), 1, List.of());
    }

    private static String withoutFunctions(String term) {
        return term.replaceAll("\\w+\\(|\\)", "");
    }

    private static Part randomPart(Dice dice, TableModel model, Schema schema, Supplier<String> terms, int depth) {
        if (depth == 0 || dice.chance(0.3)) {
            String term = terms.get();
            IndexSpec keys = new IndexSpec(0, Layout.SORTED, termOf(schema, term), null);
            return new Part("", List.of(), Question.random(dice, model, schema, term, keys));
        }
        String word = dice.among("and", "and", "and", "or", "or", "not");
        return new Part(
                word,
                Stream.generate(() -> randomPart(dice, model, schema, terms, depth - 1))
                        .limit(word.equals("not") ? 1 : dice.between(2, 3))
                        .toList(),
                null);
    }

    private static IndexTerms termOf(Schema schema, String text) {
        return IndexTerms.parse(schema, List.of(text), "filter by");
    }

    public Answer ask(TableReader reader, ReadOptions options) {
        return Query.rows(
                reader,
                columns.isEmpty()
                        ? options
                        : options.withColumns(
                                columns.stream().map(ModelTerm::text).toList()),
                state -> query(state.schema()),
                Query.Memory.UNCOUNTED);
    }

    public Count count(TableReader reader, ReadOptions options) {
        return Query.count(reader, options, state -> query(state.schema()), Query.Memory.UNCOUNTED);
    }

    private Query query(Schema schema) {
        return new Query(
                where.filter(schema),
                order.stream()
                        .map(sort -> new Query.Order(termOf(schema, sort.term().text()), sort.descending()))
                        .toList(),
                groups.isEmpty()
                        ? null
                        : new Query.GroupLimit(
                                groups.stream()
                                        .map(term -> termOf(schema, term.text()))
                                        .toList(),
                                rowsOfAGroup),
                true);
    }

    public void check(TableModel model, Count count) {
        int expected = kept(matches(model, count.instant())).size();
        Violation.unless(
                count.count() == expected,
                () -> "Counted " + count.count() + " rows in " + this + " at " + count.instant() + ", not " + expected);
    }

    /** The model knows no addresses, so it takes any of the rows that tie. */
    public void check(TableModel model, Reply reply) {
        List<List<@Nullable Object>> matches = matches(model, reply.instant());
        List<List<@Nullable Object>> expected = kept(matches);
        List<List<@Nullable Object>> left =
                matches.stream().map(this::asAsked).collect(Collectors.toCollection(ArrayList::new));
        List<List<@Nullable Object>> rows =
                reply.rows().stream().map(this::inPlace).toList();
        Supplier<String> answer = () -> this + " at " + reply.instant() + " gave " + rows + ", not " + expected;
        Violation.unless(rows.size() == expected.size() && kept(rows).size() == rows.size(), answer);
        for (int i = 0; i < rows.size(); i++) {
            Violation.unless(left.remove(rows.get(i)) && compare(rows.get(i), expected.get(i)) == 0, answer);
        }
    }

    private List<List<@Nullable Object>> matches(TableModel model, long instant) {
        return model.rowsAt(instant).stream()
                .filter(row -> Boolean.TRUE.equals(where.holds(row)))
                .toList();
    }

    private List<List<@Nullable Object>> kept(List<List<@Nullable Object>> rows) {
        Map<List<?>, Integer> counts = new HashMap<>();
        List<List<@Nullable Object>> kept = new ArrayList<>();
        for (List<@Nullable Object> row : rows.stream().sorted(this::compare).toList()) {
            if (groups.isEmpty()
                    || counts.merge(
                                    groups.stream()
                                            .map(term -> term.valuesIn(row))
                                            .toList(),
                                    1,
                                    Integer::sum)
                            <= rowsOfAGroup) {
                kept.add(row);
            }
        }
        return kept;
    }

    private int compare(List<@Nullable Object> one, List<@Nullable Object> other) {
        Comparator<@Nullable Object> byValue = Comparator.nullsFirst(Cells::compare);
        for (Sort sort : order) {
            int sign = byValue.compare(
                    sort.term().valuesIn(one).getFirst(),
                    sort.term().valuesIn(other).getFirst());
            if (sign != 0) {
                return sort.descending() ? -sign : sign;
            }
        }
        return 0;
    }

    private List<@Nullable Object> asAsked(List<@Nullable Object> row) {
        return columns.isEmpty()
                ? row
                : inPlace(Cells.pick(
                        row, columns.stream().map(ModelTerm::position).toList()));
    }

    /** A reply's row with each value where the table has it. */
    private List<@Nullable Object> inPlace(List<@Nullable Object> row) {
        if (columns.isEmpty()) {
            return row;
        }
        @Nullable
        Object[] cells = new Object
                [1 + columns.stream().mapToInt(ModelTerm::position).max().orElseThrow()];
        for (int i = 0; i < row.size(); i++) {
            cells[columns.get(i).position()] = row.get(i);
        }
        return Cells.row(cells);
    }
}
