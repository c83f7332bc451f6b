package io.tidemark.engine.plan;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which rows a query or a plan is about. Values compare as their keys do, and nulls are treated as in SQL. */
public sealed interface Filter {
    Filter EVERY_ROW = new AllOf(List.of());
    Filter NO_ROW = new AnyOf(List.of());

    record AllOf(List<Filter> terms) implements Filter {
        @Override
        public List<Filter> conjuncts() {
            return terms.stream().flatMap(term -> term.conjuncts().stream()).toList();
        }

        @Override
        public Stream<Comparison> comparisons() {
            return terms.stream().flatMap(Filter::comparisons);
        }
    }

    record AnyOf(List<Filter> alternatives) implements Filter {
        @Override
        public List<Filter> conjuncts() {
            return List.of(this);
        }

        @Override
        public Stream<Comparison> comparisons() {
            return alternatives.stream().flatMap(Filter::comparisons);
        }
    }

    /** It narrows nothing. */
    record Not(Filter negated) implements Filter {
        @Override
        public List<Filter> conjuncts() {
            return List.of(this);
        }

        @Override
        public Stream<Comparison> comparisons() {
            return negated.comparisons();
        }
    }

    /** A condition on one term, whose field is known by its id. If the term has many values in a row, any of them may meet it. */
    record Comparison(IndexTerms term, Condition condition) implements Filter {
        public static Comparison oneOf(IndexTerms term, List<?> values) {
            return new Comparison(
                    term,
                    new Condition.In(
                            values.stream().map(value -> new Object[] {value}).toList()));
        }

        public static Comparison prefix(IndexTerms term, String start) {
            return new Comparison(term, new Condition.Prefix(new Object[] {start}));
        }

        public static Comparison from(IndexTerms term, Object value, boolean inclusive) {
            return new Comparison(term, new Condition.Range(new Object[] {value}, inclusive, null, false));
        }

        public static Comparison to(IndexTerms term, Object value, boolean inclusive) {
            return new Comparison(term, new Condition.Range(null, true, new Object[] {value}, inclusive));
        }

        public static Comparison isNull(IndexTerms term) {
            return new Comparison(term, new Condition.IsNull());
        }

        @Override
        public List<Filter> conjuncts() {
            return List.of(this);
        }

        @Override
        public Stream<Comparison> comparisons() {
            return Stream.of(this);
        }

        public Column field() {
            return term.fields().getFirst();
        }

        /** For {@code contains}, only its answer that no row matches holds. */
        FileCondition ofFiles() {
            return new FileCondition(term, ranges());
        }

        /** As keys of its term alone. Those of {@code contains} are all but null. */
        public KeyRanges ranges() {
            return KeyRanges.of(
                    condition instanceof Condition.Contains ? new Condition.Range(null, null) : condition,
                    field().name(),
                    new IndexSpec(0, Layout.SORTED, term, null));
        }
    }

    /** Equalities of one term become one list, which an index can take behind other terms. */
    static Filter anyOf(List<Filter> alternatives) {
        Map<IndexTerms, List<@Nullable Object[]>> lists = new LinkedHashMap<>();
        List<Filter> others = new ArrayList<>();
        for (Filter alternative : alternatives) {
            for (Filter one : alternative instanceof AnyOf any ? any.alternatives() : List.of(alternative)) {
                if (one instanceof Comparison(IndexTerms term, Condition.In in)) {
                    lists.computeIfAbsent(term, _ -> new ArrayList<>()).addAll(in.values());
                } else {
                    others.add(one);
                }
            }
        }
        lists.forEach((term, values) -> others.add(new Comparison(term, new Condition.In(values))));
        return others.size() == 1 ? others.getFirst() : new AnyOf(others);
    }

    // A default method would make each record's initialization wait for that of the constants above, which can
    // deadlock.

    /** Its parts that must all hold. */
    List<Filter> conjuncts();

    Stream<Comparison> comparisons();

    static List<Comparison> comparisonsAmong(List<Filter> filters) {
        return filters.stream()
                .flatMap(filter -> filter instanceof Comparison comparison ? Stream.of(comparison) : Stream.empty())
                .toList();
    }
}
