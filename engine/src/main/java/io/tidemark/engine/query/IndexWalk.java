package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.Row;
import io.tidemark.engine.lookup.RowStream;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Filter.Comparison;
import io.tidemark.engine.plan.IndexProbe;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a filter's rows in order by reading a sorted index that has the first term of that order. It sorts the rows that tie in
 * that term, and hands a value that has very many to a query of its own.
 */
final class IndexWalk implements Streams.Sequel {
    private static final int LEAST_TIES = 64;
    private static final int MOST_TIES = 4096;
    private static final long MOST_BYTES_OF_TIES = 1 << 20;

    /**
     * An index in which a term of the order follows only terms that have one value.
     *
     * @param place of that term in the index
     */
    record Path(Narrowing narrowing, IndexProbe probe, int place, Query.Order order) {
        /** The one that answers most of the filter, and then one that has the columns. */
        static Optional<Path> find(
                IndexChoice choice, Filter filter, Query.Order order, List<Column> columns, Schema schema) {
            List<Comparison> comparisons = Filter.comparisonsAmong(filter.conjuncts());
            return choice.readyIndexes()
                    .filter(index -> index.spec().layout() == Layout.SORTED
                            && !index.spec().terms().ofElements())
                    .flatMap(index -> in(index, choice, comparisons, order).stream())
                    .max(Comparator.<Path>comparingInt(
                                    path -> path.narrowing().answered().size())
                            .thenComparing(path -> path.narrowing().covers(filter, columns, schema))
                            .thenComparing(
                                    path -> -path.probe().index().entryColumns().size()));
        }

        private static Optional<Path> in(
                Index index, IndexChoice choice, List<Comparison> comparisons, Query.Order order) {
            IndexTerms terms = index.spec().terms();
            IndexProbe probe =
                    choice.probeOf(index, comparisons).orElse(new IndexProbe(index.spec(), List.of(), List.of()));
            for (int place = 0; place < terms.size(); place++) {
                if (IndexProbe.isSame(order.term(), terms.term(place))) {
                    return Optional.of(new Path(choice.narrowing(index, probe), probe, place, order));
                }
                if (place == probe.equalities().size()
                        || !isOneValue(probe.equalities().get(place))) {
                    break;
                }
            }
            return Optional.empty();
        }
    }

    /** What a walk needs of its query. */
    interface Rows {
        /** The matching rows after one, in order, by whichever way is best. */
        RowStream matching(Filter filter, @Nullable Row after);
    }

    private final PinnedRead read;
    private final Path path;
    private final Filter filter;
    private final List<Column> columns;
    private final SortKeys order;
    private final SortKeys firstTerm;
    private final Predicate<Object[]> rest;
    private final Rows ofOneValue;
    private final @Nullable Row start;

    private long budget;
    private @Nullable RowStream entries;
    private @Nullable Row ahead;

    /** The keys that are still to be read, or null if none are. */
    private @Nullable KeyRange left;

    /**
     * @param columns have the sources of the order
     * @param start it gives only later rows
     * @param budget it gives up when it has read that many rows that do not match
     */
    IndexWalk(
            PinnedRead read,
            QueryKeys keys,
            Path path,
            Filter filter,
            List<Query.Order> order,
            List<Column> columns,
            @Nullable Row start,
            long budget,
            Rows ofOneValue) {
        Filter unproven = path.narrowing().rest(filter);
        this.read = read;
        this.path = path;
        this.filter = filter;
        this.columns = Columns.union(columns, Columns.of(unproven));
        this.order = keys.ofOrder(order, columns);
        this.firstTerm = keys.ofOrder(List.of(path.order()), columns);
        this.rest = RowTest.of(unproven, this.columns, keys);
        this.ofOneValue = ofOneValue;
        this.start = start;
        this.budget = budget;
        this.left = start == null ? new KeyRange(new byte[0], null) : beyond(start, true);
    }

    static boolean isOneValue(Comparison comparison) {
        return comparison.condition() instanceof Condition.In in
                && in.values().size() == 1
                && in.values().getFirst()[0] != null;
    }

    RowStream rows() {
        return Streams.chain(this, this::closeEntries);
    }

    /** Whether its rows ended for want of budget. */
    boolean gaveUp() {
        return budget < 0;
    }

    @Override
    public @Nullable RowStream after(@Nullable Row last) {
        Row first = ahead != null ? ahead : nextMatch();
        if (first == null) {
            closeEntries();
            return null;
        }
        byte[] value = firstTerm.of(first);
        List<Row> ties = new ArrayList<>();
        long bytes = 0;
        for (ahead = first; ahead != null && Arrays.equals(value, firstTerm.of(ahead)); ahead = nextMatch()) {
            if (ties.size() > Math.clamp(read.limit(), LEAST_TIES, MOST_TIES) || bytes > MOST_BYTES_OF_TIES) {
                return allWithValueOf(first);
            }
            ties.add(ahead);
            bytes += RowSize.of(ahead.values());
        }
        if (gaveUp()) {
            closeEntries();
            return null;
        }
        Comparator<Row> inOrder = order.comparator();
        ties.sort(inOrder);
        ties.removeIf(row -> start != null && inOrder.compare(row, start) <= 0);
        return Streams.of(ties);
    }

    private RowStream allWithValueOf(Row row) {
        closeEntries();
        ahead = null;
        left = beyond(row, false);
        Object value = valueOf(row);
        IndexTerms term = path.order().term();
        Comparison same = value == null ? Comparison.isNull(term) : Comparison.oneOf(term, List.of(value));
        boolean begun = start != null && Arrays.equals(firstTerm.of(start), firstTerm.of(row));
        return ofOneValue.matching(new Filter.AllOf(List.of(same, filter)), begun ? start : null);
    }

    private @Nullable Row nextMatch() {
        if (entries == null && left != null) {
            Probe all = (Probe) path.narrowing().search();
            Condition keys = new Condition.Encoded(all.ranges().within(left).ranges());
            entries = read.inIndexOrder(
                    new Probe(all.index(), keys),
                    path.order().descending(),
                    columns,
                    read.limit() == ReadOptions.NO_LIMIT ? read.limit() : read.limit() + 1);
        }
        while (entries != null && !gaveUp() && entries.hasNext()) {
            Row row = entries.next();
            if (rest.test(row.values())) {
                return row;
            }
            budget--;
        }
        left = null;
        return null;
    }

    private @Nullable KeyRange beyond(Row row, boolean withItsValue) {
        KeyRange ties = path.probe().having(path.place(), valueOf(row));
        if (path.order().descending()) {
            return new KeyRange(new byte[0], withItsValue ? ties.to() : ties.from());
        }
        byte[] from = withItsValue ? ties.from() : ties.to();
        return from == null ? null : new KeyRange(from, null);
    }

    private @Nullable Object valueOf(Row row) {
        return TermValue.of(path.order().term(), columns).in(row);
    }

    private void closeEntries() {
        if (entries != null) {
            entries.close();
            entries = null;
        }
    }
}
