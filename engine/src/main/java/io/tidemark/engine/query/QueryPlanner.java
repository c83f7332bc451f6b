package io.tidemark.engine.query;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.lookup.AddressSearch;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.Row;
import io.tidemark.engine.lookup.RowStream;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Plan;
import io.tidemark.engine.plan.Planner;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import io.tidemark.timeline.state.FileSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts a query's steps together: the search or scan, the test of the rest of its filter, the order, the groups and the fetch. */
final class QueryPlanner {

    /** With a lower limit, a covered answer in address order is left to the lookup, which fetches rows if it has many. */
    private static final int MANY_ROWS = 10_000;

    /** A row that is fetched in an index's order costs as much as scanning this many. */
    private static final int ROWS_SCANNED_FOR_A_FETCH = 256;

    /** A small run size in the settings gives small windows too, so that tests with few rows meet many. */
    private static final int WINDOW_BYTES_PER_SMALL_RUN_ROW = 1024;

    private static final int MANY_MATCHES = 1 << 15;

    private static final int MOST_PASSES_OVER_WHOLE_ROWS = 4;
    private static final int BYTES_BESIDE_A_VALUE = 32;

    /** Of a stored value, once it is decoded. */
    private static final int EXPANSION = 4;

    private final PinnedRead read;
    private final Query query;
    private final boolean inAnyOrder;
    private final Query.Memory memory;
    private final Schema schema;
    private final List<Column> wanted;
    private final SortedRows.Room room;
    private final ReadRoom roomOfKeys;
    private final QueryKeys keys;
    private boolean explaining = true;
    private long matchesRead;

    QueryPlanner(PinnedRead read, Query query, boolean inAnyOrder, Query.Memory memory) {
        this.read = read;
        this.query = query;
        this.inAnyOrder = inAnyOrder;
        this.memory = memory;
        this.schema = read.state().schema();
        this.wanted = read.columns();
        NodeContext context = read.reader().context();
        this.roomOfKeys = ReadRoom.patientIn(context.scheduler(), HeapAccount.QUERY_KEYS);
        this.keys = new QueryKeys(roomOfKeys);
        int windows = query.limitBy() == null ? 1 : 2;
        this.room = new SortedRows.Room(
                Math.min(
                        context.scheduler().heap().sizeOf(HeapAccount.LARGE_READS) / 2 / windows,
                        WINDOW_BYTES_PER_SMALL_RUN_ROW * context.settings().smallRunRows()),
                bytes -> memory.forSort(windows * bytes));
    }

    RowStream rowsAfter(long address) {
        return Streams.closing(plan(address), roomOfKeys::close);
    }

    private RowStream plan(long address) {
        IndexChoice choice = new IndexChoice(read, memory);
        Filter where = query.where();
        List<Column> whole = Columns.union(wanted, query.sourcesOfOrder());
        Narrowing narrowing = choice.choose(where, whole).orElse(null);
        IndexWalk.Path path = pathFor(where, narrowing, whole, choice);
        if (narrowing == null && path == null && !query.mayScan()) {
            throw refusal();
        }
        boolean late = fetchesLate(path == null ? narrowing : path.narrowing(), path != null, whole, choice);
        List<Column> columns = late ? query.sourcesOfOrder() : whole;
        Row after = rowAt(address, columns);
        RowStream rows = rowsBy(path, where, narrowing, columns, late ? 0 : wanted.size(), after, choice);
        if (late) {
            explain(() -> "Fetches the other columns only of the rows that stay");
        }
        explaining = false;
        return late
                ? Streams.fetching(rows, read, wanted)
                : Streams.map(
                        rows,
                        row -> row.entryKey() == null && row.values().length == wanted.size()
                                ? row
                                : new Row(row.address(), Arrays.copyOf(row.values(), wanted.size())));
    }

    private TidemarkException refusal() {
        List<String> terms = query.where()
                .comparisons()
                .map(comparison -> comparison.term().texts().getFirst())
                .distinct()
                .toList();
        return ErrorCode.REFUSED.error("Cannot answer the query without a scan of table '"
                + read.state().name() + "': "
                + (terms.isEmpty()
                        ? "it has neither a filter, nor a limit and the order of a ready index. "
                        : "no ready index narrows its filter on " + Values.abbreviate(String.join(", ", terms))
                                + ". An 'or' needs one for each side, and a 'not' takes none. ")
                + "Create an index, or allow the scan with \"scan\": true (--scan).");
    }

    /** A page token has only the address, so that it gives no value away. */
    private @Nullable Row rowAt(long address, List<Column> columns) {
        if (address == Address.BEFORE_ALL) {
            return null;
        }
        Object[] values = new Object[columns.size()];
        List<Column> ofOrder = Columns.of(query.orderBy().stream().map(Query.Order::term));
        if (!ofOrder.isEmpty()) {
            try (RowStream one = read.fetch(List.of(address), ofOrder)) {
                if (!one.hasNext()) {
                    throw ErrorCode.INVALID.error(
                            "Invalid \"after\": pass the \"next\" of the previous page unchanged");
                }
                Object[] fetched = one.next().values();
                for (int i = 0; i < fetched.length; i++) {
                    values[columns.indexOf(ofOrder.get(i))] = fetched[i];
                }
            }
        }
        return new Row(address, values);
    }

    /** Whether many rows would be read whole, only to be dropped or held. */
    private boolean fetchesLate(@Nullable Narrowing narrowing, boolean walks, List<Column> whole, IndexChoice choice) {
        Filter rest = narrowing == null ? query.where() : narrowing.rest(query.where());
        boolean drops = !rest.conjuncts().isEmpty() || query.limitBy() != null;
        boolean holds = !walks && firstFreeTerm(query.where()).isPresent();
        if (!(drops || holds) || query.sourcesOfOrder().containsAll(wanted)) {
            return false;
        }
        if (narrowing == null) {
            return drops || !holdsWhole(choice.rowsOfTable(), whole);
        }
        if (Columns.union(query.sourcesOfOrder(), Columns.of(rest)).containsAll(wanted)) {
            return false;
        }
        if (narrowing.covers(query.where(), whole, schema)) {
            return false;
        }
        long rows = narrowing.rows().getAsLong();
        return rows > choice.fewRows() && (drops || !holdsWhole(rows, whole));
    }

    /** Whether all are wanted, and fill few windows. Fetching them in another order than their own would decode each page often. */
    private boolean holdsWhole(long rows, List<Column> columns) {
        FileSet.Totals stored = read.state().files().stored();
        double ofColumn = BYTES_BESIDE_A_VALUE
                + EXPANSION
                        * (double) stored.bytes()
                        / Math.max(1, stored.rows())
                        / schema.columns().size();
        return rows <= read.limit()
                && ofColumn * (columns.size() + 1) * rows <= (double) MOST_PASSES_OVER_WHOLE_ROWS * room.windowBytes();
    }

    /** The first term of the order in which the filter's rows can differ. */
    private Optional<Query.Order> firstFreeTerm(Filter filter) {
        List<IndexTerms> fixed = Filter.comparisonsAmong(filter.conjuncts()).stream()
                .filter(one -> IndexWalk.isOneValue(one) || one.condition() instanceof Condition.IsNull)
                .map(Filter.Comparison::term)
                .toList();
        return query.orderBy().stream()
                .filter(order -> !fixed.contains(order.term()))
                .findFirst();
    }

    /** Null unless reading an index in order is likely to cost less than sorting the matches. */
    private IndexWalk.@Nullable Path pathFor(
            Filter filter, @Nullable Narrowing narrowing, List<Column> columns, IndexChoice choice) {
        IndexWalk.Path path = firstFreeTerm(filter)
                .flatMap(order -> IndexWalk.Path.find(choice, filter, order, columns, schema))
                .orElse(null);
        if (path == null) {
            return null;
        }
        if (read.limit() == ReadOptions.NO_LIMIT) {
            // Sorting holds rows where a walk does not, but fetches each page once.
            boolean allowed = narrowing == null ? query.mayScan() : isAsNarrow(path, narrowing);
            return allowed && query.limitBy() == null && path.narrowing().covers(filter, columns, schema) ? path : null;
        }
        if (narrowing == null || isAsNarrow(path, narrowing)) {
            return path;
        }
        double matches = narrowing.rows().getAsLong();
        if (matches <= Math.max(choice.fewRows(), read.limit())) {
            return null;
        }
        double inPath = path.narrowing().answered().isEmpty()
                ? choice.rowsOfTable()
                : path.narrowing().rows().getAsLong();
        return 8 * (read.limit() + 1.0) * Math.max(1, inPath / matches) < matches ? path : null;
    }

    private static boolean isAsNarrow(IndexWalk.Path path, Narrowing narrowing) {
        return path.narrowing().answered().containsAll(narrowing.answered());
    }

    /** @param keptColumns how many of the first columns its taker needs */
    private RowStream rowsBy(
            IndexWalk.@Nullable Path path,
            Filter filter,
            @Nullable Narrowing narrowing,
            List<Column> columns,
            int keptColumns,
            @Nullable Row after,
            IndexChoice choice) {
        Query.GroupLimit groups = query.limitBy();
        if (path == null) {
            return groups == null
                    ? sorted(filter, narrowing, columns, keptColumns, after)
                    : sortedFirstOfGroups(groups, narrowing, columns, keptColumns, after);
        }
        if (groups == null) {
            return walked(path, filter, narrowing, columns, after, choice);
        }
        explain(() -> "Counts the rows of each " + textOf(groups.terms()) + " as they come");
        // A group's count depends on the earlier pages too.
        FirstOfGroups first = new FirstOfGroups(
                walked(path, filter, narrowing, columns, null, choice),
                keys.ofOrder(groups.asOrder(), columns),
                groups.rows(),
                room);
        Comparator<Row> order = keys.ofOrder(query.orderBy(), columns).comparator();
        return orElse(
                Streams.filter(first, row -> after == null || order.compare(row, after) > 0),
                first::gaveUp,
                after,
                last -> sortedFirstOfGroups(groups, narrowing, columns, keptColumns, last));
    }

    /** The matches may all lie at the index's far end. So it changes over once it has cost as much as sorting them would. */
    private RowStream walked(
            IndexWalk.Path path,
            Filter filter,
            @Nullable Narrowing narrowing,
            List<Column> columns,
            @Nullable Row after,
            IndexChoice choice) {
        long budget = narrowing == null
                ? query.mayScan() ? choice.rowsOfTable() / ROWS_SCANNED_FOR_A_FETCH : Long.MAX_VALUE
                : isAsNarrow(path, narrowing)
                        ? Long.MAX_VALUE
                        : narrowing.rows().getAsLong() / 4;
        explain(() -> "Reads the index " + Narrowing.describe(path.narrowing().search()) + " in the order of "
                + path.order() + testsOf(path.narrowing().rest(filter)));
        IndexWalk walk =
                new IndexWalk(read, keys, path, filter, query.orderBy(), columns, after, budget, (tied, start) -> {
                    IndexChoice again = choice.again();
                    Narrowing ofValue = again.choose(tied, columns).orElse(path.narrowing());
                    IndexWalk.Path further = pathFor(tied, ofValue, columns, again);
                    return further == null
                            ? sorted(tied, ofValue, columns, columns.size(), start)
                            : walked(further, tied, ofValue, columns, start, again);
                });
        return orElse(walk.rows(), walk::gaveUp, after, last -> {
            read.explain(
                    () -> "Too few of the rows in that order matched, so the rest are found by the filter and sorted");
            return sorted(filter, narrowing, columns, columns.size(), last);
        });
    }

    private static RowStream orElse(
            RowStream rows, BooleanSupplier gaveUp, @Nullable Row after, Streams.Sequel otherwise) {
        Iterator<Streams.Sequel> ways = List.<Streams.Sequel>of(
                        _ -> rows, last -> gaveUp.getAsBoolean() ? otherwise.after(last == null ? after : last) : null)
                .iterator();
        return Streams.chain(last -> ways.hasNext() ? ways.next().after(last) : null, rows::close);
    }

    private RowStream sorted(
            Filter filter, @Nullable Narrowing narrowing, List<Column> columns, int keptColumns, @Nullable Row after) {
        Matches matches = new Matches(filter, narrowing, columns);
        if (inAnyOrder) {
            return matches.inAnyOrder();
        }
        boolean byAddress = firstFreeTerm(filter).isEmpty();
        if (byAddress && !(matches.coveredInOrder() && read.limit() > MANY_ROWS)) {
            return matches.after(after == null ? Address.BEFORE_ALL : after.address(), read.limit());
        }
        if (!byAddress) {
            explain(() -> "Sorts by " + textOf(query.orderBy()));
        }
        return inOrder(matches::inAnyOrder, columns, keptColumns, after);
    }

    private RowStream sortedFirstOfGroups(
            Query.GroupLimit groups,
            @Nullable Narrowing narrowing,
            List<Column> columns,
            int keptColumns,
            @Nullable Row after) {
        Matches matches = new Matches(query.where(), narrowing, columns);
        explain(() -> "Keeps the first " + groups.rows() + " of each " + textOf(groups.terms())
                + (query.orderBy().isEmpty() ? "" : ", by " + textOf(query.orderBy())));
        SortedRows.Shape byGroup = new SortedRows.Shape(
                keys.ofOrder(groups.asOrder(), columns),
                groups.rows(),
                keys.ofOrder(query.orderBy(), columns),
                inAnyOrder ? List.of() : columns,
                ReadOptions.NO_LIMIT);
        Supplier<RowStream> first = () -> new SortedRows(matches::inAnyOrder, byGroup, null, room);
        return inAnyOrder ? first.get() : inOrder(first, columns, keptColumns, after);
    }

    private RowStream inOrder(Supplier<RowStream> rows, List<Column> columns, int keptColumns, @Nullable Row after) {
        SortKeys order = keys.ofOrder(query.orderBy(), columns);
        return new SortedRows(
                rows,
                new SortedRows.Shape(
                        keys.ofOrder(List.of(), columns),
                        Long.MAX_VALUE,
                        order,
                        columns.subList(0, keptColumns),
                        read.limit()),
                after,
                room);
    }

    private void explain(Supplier<String> line) {
        if (explaining) {
            read.explain(line);
        }
    }

    private static String testsOf(Filter rest) {
        return rest.conjuncts().isEmpty()
                ? ""
                : ", and tests each row's "
                        + textOf(rest.comparisons().map(Filter.Comparison::term).toList());
    }

    private static String textOf(List<?> terms) {
        return terms.stream()
                .map(term -> term instanceof IndexTerms one ? one.texts().getFirst() : term.toString())
                .distinct()
                .collect(Collectors.joining(", "));
    }

    /** A filter's rows, with some columns and then those that their test needs. They can be read more than once. */
    private final class Matches {
        private final @Nullable AddressSearch search;
        private final Filter rest;
        private final List<Column> columns;
        private final LongPredicate files;

        Matches(Filter filter, @Nullable Narrowing narrowing, List<Column> columns) {
            this.search = narrowing == null ? null : narrowing.search();
            this.rest = narrowing == null ? filter : narrowing.rest(filter);
            this.columns = narrowing == null ? columns : Columns.union(columns, Columns.of(rest));
            this.files = narrowing == null ? filesToScan(filter) : _ -> true;
            explain(() -> (search == null ? "Scans the table" : "Searches the index " + Narrowing.describe(search))
                    + testsOf(rest));
        }

        private LongPredicate filesToScan(Filter filter) {
            memory.forScan();
            read.checkUnits(Columns.of(filter));
            Plan plan = new Planner(read.reader(), read.state(), read.instant()).plan(filter, memory::forSearch);
            return plan.narrows() ? plan.candidates()::contains : _ -> true;
        }

        boolean coveredInOrder() {
            return !columns.isEmpty() && search instanceof Probe probe && probe.coversInOrder(schema, columns);
        }

        RowStream inAnyOrder() {
            return coveredInOrder() && search instanceof Probe probe
                    ? tested(read.inIndexOrder(probe, false, columns, ReadOptions.NO_LIMIT))
                    : after(Address.BEFORE_ALL, ReadOptions.NO_LIMIT);
        }

        RowStream after(long address, long limit) {
            if (search != null) {
                return tested(read.search(search, columns, address, limit));
            }
            return rest.conjuncts().isEmpty()
                    ? read.scan(files, null, columns, address, limit)
                    : read.scan(
                            files,
                            new FileTest(rest, read.reader().context().scheduler()),
                            columns,
                            address,
                            ReadOptions.NO_LIMIT);
        }

        private RowStream tested(RowStream found) {
            RowStream rows = Streams.map(found, row -> {
                if (++matchesRead == MANY_MATCHES) {
                    memory.forManyMatches();
                }
                return row;
            });
            Predicate<Object[]> test = RowTest.of(rest, columns, keys);
            return rest.conjuncts().isEmpty() ? rows : Streams.filter(rows, row -> test.test(row.values()));
        }
    }
}
