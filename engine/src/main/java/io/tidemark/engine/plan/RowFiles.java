package io.tidemark.engine.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the few live rows that a plan needs into new files, where that costs less than having a client read the old ones. */
public final class RowFiles {
    public static final long MOST_ROWS = 1 << 18;

    private static final Logger LOG = LoggerFactory.getLogger(RowFiles.class);

    /** Writing a file costs about as much as fetching this many rows. */
    private static final int FIXED_ROWS = 32;

    /** A wide row costs a scan as much as one row for each of this many bytes. */
    private static final int BYTES_PER_ROW = 32;

    /** Strings and boxed numbers take about this many times their {@link RowSize}. */
    private static final int HEAP_PER_BYTE = 2;

    /** A search gets through this many entries in a few milliseconds. */
    private static final int SPARE_ENTRIES = 1 << 16;

    /** An index gives this many rows in the time that it takes to fetch one. */
    public static final int COVERED_ROWS_PER_FETCH = 16;

    private static final int PARALLEL_WRITES = 32;

    /** What is asked of a table at one instant. */
    public record Request(TableReader reader, TableState state, long at, Selection selection, List<Column> columns) {
        boolean covered() {
            return selection.cheapest().orElseThrow().stream()
                    .allMatch(matches -> matches.probe().covers(state.schema(), columns));
        }
    }

    private final NodeContext context;

    /** Of all the plans under way. It stays within the size of the cache. */
    private final AtomicLong heapBytes = new AtomicLong();

    public RowFiles(NodeContext context) {
        this.context = context;
    }

    /**
     * One file for each group that has live rows, or empty if the plan should name whole files.
     *
     * @param groupOf a file, by its id
     */
    public <G> Optional<Map<G, ParquetSource>> write(Request request, LongFunction<G> groupOf) {
        if (!isWorthwhile(request)) {
            return Optional.empty();
        }
        AtomicLong held = new AtomicLong();
        try {
            return Optional.of(store(request, collect(request, groupOf, held)));
        } catch (TidemarkException e) {
            LOG.debug("A plan names whole files, since its rows cannot be copied", e);
            return Optional.empty();
        } finally {
            heapBytes.addAndGet(-held.get());
        }
    }

    /** How far a search of an index should go among these files, or among all. Rows beyond that would not be copied. */
    public static MatchFinder.Limits limitsFor(
            NodeContext context, TableState state, Probe probe, @Nullable Selection among) {
        FileSet.Totals totals = among == null ? state.files().live() : totalsOf(state, among);
        long counted = Math.clamp(
                affordableRows(context, totals, probe.index().spec().covering()), Selection.FEW_ROWS, MOST_ROWS);
        return limitsFor(counted);
    }

    static MatchFinder.Limits limitsFor(long counted) {
        return new MatchFinder.Limits(counted, 2 * counted + SPARE_ENTRIES);
    }

    private boolean isWorthwhile(Request request) {
        long rows = request.selection().rows();
        if (rows > MOST_ROWS) {
            return false;
        }
        FileSet.Totals totals = totalsOf(request.state(), request.selection());
        double share = (double) request.columns().size()
                / request.state().schema().columns().size();
        return rows + FIXED_ROWS <= affordableRows(context, totals, request.covered())
                && HEAP_PER_BYTE * share * rows * totals.bytes() / totals.rows()
                        <= context.cache().budgetBytes();
    }

    /** How many rows can be fetched for the cost of scanning the table. */
    public static long fetchesPerScan(NodeContext context, TableState state) {
        return affordableRows(context, state.files().live(), false);
    }

    /** How many rows can be fetched for the cost of scanning these files. */
    private static long affordableRows(NodeContext context, FileSet.Totals totals, boolean covered) {
        return (covered ? COVERED_ROWS_PER_FETCH : 1)
                * Math.max(totals.rows(), totals.bytes() / BYTES_PER_ROW)
                / context.settings().planRowsPerMatch();
    }

    private static FileSet.Totals totalsOf(TableState state, Selection selection) {
        long rows = 0;
        long bytes = 0;
        for (long id : selection.files()) {
            DataFile file = Objects.requireNonNull(state.file(id));
            rows += file.rows();
            bytes += file.source().size();
        }
        return new FileSet.Totals(selection.files().size(), rows, bytes);
    }

    private <G> Map<G, List<Object[]>> collect(Request request, LongFunction<G> groupOf, AtomicLong held) {
        Map<G, List<Object[]>> groups = new LinkedHashMap<>();
        MatchingRows.forEach(request, ReadOptions.LATEST, (row, address) -> {
            hold(row, held);
            groups.computeIfAbsent(groupOf.apply(Address.fileId(address)), _ -> new ArrayList<>())
                    .add(row);
        });
        return groups;
    }

    private void hold(Object[] row, AtomicLong held) {
        long bytes = HEAP_PER_BYTE * RowSize.of(row);
        held.addAndGet(bytes);
        if (heapBytes.addAndGet(bytes) > context.cache().budgetBytes()) {
            throw ErrorCode.TOO_LARGE.error("The rows of the plans under way do not fit in memory");
        }
    }

    private <G> Map<G, ParquetSource> store(Request request, Map<G, List<Object[]>> groups) {
        List<Map.Entry<String, List<Object[]>>> named = groups.values().stream()
                .map(rows -> Map.entry(
                        PlanObjects.inAStoreInUse(
                                context,
                                PlanObjects.rows(
                                        request.state(),
                                        request.at(),
                                        context.scheduler().nowMillis(),
                                        context.scheduler().uniqueName())),
                        rows))
                .toList();
        List<ParquetSource> files = context.scheduler()
                .map(named, PARALLEL_WRITES, file -> put(file.getKey(), request.columns(), file.getValue()));
        if (!PlanObjects.keepIfCurrent(
                context,
                request.reader().source(),
                named.stream().map(Map.Entry::getKey).toList())) {
            throw ErrorCode.EXPIRED.error("Instant " + request.at() + " has expired");
        }
        Map<G, ParquetSource> written = new LinkedHashMap<>();
        groups.keySet().forEach(group -> written.put(group, files.get(written.size())));
        return written;
    }

    private ParquetSource put(String location, List<Column> columns, List<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        rows.forEach(writer::write);
        ParquetSource file = writer.finish(location);
        context.store().put(location, bytes.toByteArray());
        return file;
    }
}
