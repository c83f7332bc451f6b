package io.tidemark.engine.query;

import io.tidemark.engine.plan.Filter;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** A filter as a test of rows.  For one thread. */
final class RowTest {
    private RowTest() {}

    /** The rows must have the filter's sources among their columns. */
    static Predicate<Object[]> of(Filter filter, List<Column> columns, QueryKeys keys) {
        return is(true, filter, term -> keys.ofTerm(term, columns));
    }

    /** SQL's third value is neither. */
    private static Predicate<Object[]> is(boolean outcome, Filter filter, Function<IndexTerms, KeyBatchBuilder> keys) {
        return switch (filter) {
            case Filter.Not not -> is(!outcome, not.negated(), keys);
            case Filter.AllOf all -> joined(outcome, outcome, all.terms(), keys);
            case Filter.AnyOf any -> joined(!outcome, outcome, any.alternatives(), keys);
            case Filter.Comparison comparison -> new OfTerm(comparison, outcome, keys.apply(comparison.term()));
        };
    }

    private static Predicate<Object[]> joined(
            boolean all, boolean outcome, List<Filter> parts, Function<IndexTerms, KeyBatchBuilder> keys) {
        List<Predicate<Object[]>> tests =
                parts.stream().map(part -> is(outcome, part, keys)).toList();
        return row -> {
            for (Predicate<Object[]> test : tests) {
                if (test.test(row) != all) {
                    return !all;
                }
            }
            return all;
        };
    }

    private static final class OfTerm implements Predicate<Object[]>, KeyVisitor {
        private final KeyBatchBuilder keys;
        private final TermTest test;
        private final boolean outcome;
        private boolean matched;
        private boolean sawNull;

        OfTerm(Filter.Comparison comparison, boolean outcome, KeyBatchBuilder keys) {
            this.keys = keys;
            this.test = new TermTest(comparison);
            this.outcome = outcome;
        }

        @Override
        public boolean test(Object[] row) {
            matched = false;
            sawNull = false;
            keys.visit(row, 0, this);
            return outcome ? matched : !matched && test.isFalse(sawNull);
        }

        @Override
        public void visit(int position, byte[] bytes, int start, int end) {
            matched = matched || test.matches(bytes, start, end);
            sawNull |= start == end;
        }
    }
}
