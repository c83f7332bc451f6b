package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.plan.Filter;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A filter as a test of rows. It compares their keys, and so cannot disagree with an index. For one thread. */
final class RowTest {
    private RowTest() {}

    /** The rows must have the filter's sources among their columns. */
    static Predicate<Object[]> of(Filter filter, List<Column> columns) {
        return is(true, filter, columns);
    }

    /** SQL's third value is neither. */
    private static Predicate<Object[]> is(boolean outcome, Filter filter, List<Column> columns) {
        return switch (filter) {
            case Filter.Not not -> is(!outcome, not.negated(), columns);
            case Filter.AllOf all -> joined(outcome, outcome, all.terms(), columns);
            case Filter.AnyOf any -> joined(!outcome, outcome, any.alternatives(), columns);
            case Filter.Comparison comparison -> new OfTerm(comparison, outcome, columns);
        };
    }

    private static Predicate<Object[]> joined(boolean all, boolean outcome, List<Filter> parts, List<Column> columns) {
        List<Predicate<Object[]>> tests =
                parts.stream().map(part -> is(outcome, part, columns)).toList();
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
        private final KeyRanges ranges;
        private final boolean outcome;
        private final boolean unknownForNull;
        private final boolean neverFalse;
        private boolean matched;
        private boolean sawNull;

        OfTerm(Filter.Comparison comparison, boolean outcome, List<Column> columns) {
            this.keys = comparison.term().keysOfRows(columns, new KeyBuffer());
            this.ranges = comparison.ranges();
            this.outcome = outcome;
            List<@Nullable Object[]> listed = comparison.condition() instanceof Condition.In in ? in.values() : null;
            // Of a list it is only asked whether some element matches.
            boolean single = !comparison.term().ofElements();
            this.unknownForNull = single && (listed == null || !listed.isEmpty());
            this.neverFalse = single && listed != null && listed.stream().anyMatch(value -> value[0] == null);
        }

        @Override
        public boolean test(Object[] row) {
            matched = false;
            sawNull = false;
            keys.visit(row, 0, this);
            return outcome ? matched : !(matched || neverFalse || (sawNull && unknownForNull));
        }

        @Override
        public void visit(int position, byte[] bytes, int start, int end) {
            matched = matched || ranges.contains(bytes, start, end);
            sawNull |= start == end;
        }
    }
}
