package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows are wanted, and in which order. Ties go by address. So the answer at an instant is the same whichever indexes give
 * it, and a page, another server or another way of reading can go on after any row.
 *
 * @param mayScan it may read the table if no index narrows it
 */
public record Query(
        Filter where, List<Order> orderBy, @Nullable GroupLimit limitBy, boolean mayScan) {
    /** Nulls come first, or last when descending. The term has one value in each row. */
    public record Order(IndexTerms term, boolean descending) {
        @Override
        public String toString() {
            return term.texts().getFirst() + (descending ? " descending" : "");
        }
    }

    /** Keeps the first rows of each combination of the terms' values. */
    public record GroupLimit(List<IndexTerms> terms, long rows) {
        List<Order> asOrder() {
            return terms.stream().map(term -> new Order(term, false)).toList();
        }
    }

    /** Claims heap for a query as it finds out what it needs. Each claim lasts until the answer ends. */
    public interface Memory {
        /** For a caller that is alone in its process, such as a test. */
        Memory UNCOUNTED = new Memory() {
            @Override
            public void forSearch(long keyBytes) {}

            @Override
            public void forScan() {}

            @Override
            public void forManyMatches() {}

            @Override
            public void forSort(long bytes) {}
        };

        /** For a search of many entries, and for its keys. */
        void forSearch(long keyBytes);

        void forScan();

        /** For a search that has proved long, though its answer may be short. It waits its turn. */
        void forManyMatches();

        /** @param bytes of all the rows and groups that it holds to put them in order */
        void forSort(long bytes);
    }

    /**
     * @param options their {@code order} is ignored
     * @param query is given the state that is read, whose columns and indexes may differ from any that the caller has seen
     */
    public static Answer rows(
            TableReader reader, ReadOptions options, Function<TableState, Query> query, Memory memory) {
        return reader.read(options, read -> query.apply(read.state()).answer(read, false, memory));
    }

    /**
     * An estimate.
     *
     * @param entries of indexes that are read to find the rows
     * @param covered no row is fetched
     */
    public record Cost(long rows, long entries, boolean covered) {}

    /** The rows of a filter that indexes narrow, with no pages. The check may throw before any is read. */
    public static Answer inAnyOrder(
            TableReader reader, ReadOptions options, Filter where, Consumer<Cost> check, Memory memory) {
        return reader.read(options, read -> {
            new IndexChoice(read, memory)
                    .choose(where, read.columns())
                    .ifPresent(way -> check.accept(new Cost(
                            way.rows().getAsLong(),
                            way.search().probes().mapToLong(read::estimate).sum(),
                            way.covers(where, read.columns(), read.state().schema()))));
            return new Query(where, List.of(), null, false).answer(read, true, memory);
        });
    }

    /** How many rows {@link #rows} would give. */
    public static Count count(
            TableReader reader, ReadOptions options, Function<TableState, Query> query, Memory memory) {
        return reader.count(options, read -> query.apply(read.state()).answer(read, true, memory));
    }

    private Answer answer(PinnedRead read, boolean inAnyOrder, Memory memory) {
        Query asked = inAnyOrder ? new Query(where, List.of(), limitBy, mayScan) : this;
        return read.answer(fingerprint(), new QueryPlanner(read, asked, inAnyOrder, memory)::rowsAfter);
    }

    /** What must be read of each row, apart from its columns in the answer. */
    public List<Column> sources() {
        return Columns.union(Columns.of(where), sourcesOfOrder());
    }

    List<Column> sourcesOfOrder() {
        return Columns.of(Stream.concat(
                orderBy.stream().map(Order::term), limitBy == null ? Stream.empty() : limitBy.terms().stream()));
    }

    /** The same on every server. */
    private int fingerprint() {
        return Objects.hash(
                fingerprint(where), orderBy.toString(), limitBy == null ? "" : limitBy.terms() + " " + limitBy.rows());
    }

    private static int fingerprint(Filter filter) {
        return switch (filter) {
            case Filter.AllOf all ->
                all.terms().stream().map(Query::fingerprint).toList().hashCode();
            case Filter.AnyOf any ->
                -any.alternatives().stream().map(Query::fingerprint).toList().hashCode();
            case Filter.Not not -> 7 * fingerprint(not.negated()) + 1;
            case Filter.Comparison one ->
                Objects.hash(
                        one.term().texts(),
                        one.condition() instanceof Condition.Contains part
                                ? part.text()
                                : one.ranges().fingerprint());
        };
    }
}
