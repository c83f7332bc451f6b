package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.TableState;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The reads of which one answer is made, at one instant. Each gives live rows, and recovers by itself from cleanup and from a
 * lack of memory. A {@code limit} says how many rows will likely be taken, and ends no stream.
 */
public final class PinnedRead {
    private static final int MOST_RANGES_SAMPLED = 16;

    private final TableReader reader;
    private final TableState state;
    private final ReadOptions options;
    private final PageToken first;
    private final ReadTrace trace;
    private final LongConsumer checkOfFiles;
    private volatile Runnable stuck = () -> {};

    PinnedRead(TableReader reader, TableState state, ReadOptions options) {
        this.reader = reader;
        this.state = state;
        this.options = options;
        long instant = Objects.requireNonNullElse(options.namedInstant(), SourceHeads.latest(state));
        state.checkReadable(instant);
        this.first = PageToken.first(state, instant, 0, false);
        this.trace = ReadTrace.ofQuery(options.explain());
        this.checkOfFiles = reader.source().checkOfDeletes(state, instant);
    }

    public TableReader reader() {
        return reader;
    }

    public TableState state() {
        return state;
    }

    /** The instant whose files are read. */
    public long instant() {
        return SnapshotInstants.resolve(state, first.instant());
    }

    public long limit() {
        return options.limit();
    }

    /** Those that the answer is to have. */
    public List<Column> columns() {
        return AskedColumns.columns(state, options);
    }

    public void explain(Supplier<String> line) {
        trace.note(line);
    }

    /**
     * @param question tells it from other questions, so that it takes none of their pages
     * @param rowsAfter is given the address of the previous page's last row, and gives rows of the {@link #columns}
     */
    public Answer answer(int question, LongFunction<RowStream> rowsAfter) {
        PageToken start = TableReader.start(state, options, Objects.hash(state.id(), question), false);
        return new Answer(
                start, columns(), options, trace, rowsAfter.apply(start.lastAddress()), action -> stuck = action);
    }

    /** In the index's order, or backwards. */
    public RowStream inIndexOrder(Probe probe, boolean descending, List<Column> columns, long limit) {
        return lookUp(probe, PageToken.first(state, first.instant(), 0, true), descending, columns, limit);
    }

    /** In address order. Only for a single probe does it drop the rows that just share a hash. */
    public RowStream search(AddressSearch search, List<Column> columns, long after, long limit) {
        if (search instanceof Probe probe) {
            return lookUp(probe, at(after), false, columns, limit);
        }
        List<Probe> probes = search.probes().toList();
        Map<Long, RunFallback> detours = new TreeMap<>();
        for (Probe probe : probes) {
            trace.searched(probe.index().name());
            checkUnits(probe.index().spec().terms().sources());
            detours.put(
                    probe.index().id(), new RunFallback(reader.context().store().health()));
        }
        return open(probes, columns, after, new ResumingRows.Query() {
            @Override
            public Iterator<Row> rowsAfter(TableState now, PageToken place, ReadRoom room) {
                TableView view = reader.view(now, place.instant(), detours.keySet());
                Map<Probe, CandidateFinder> finders = new IdentityHashMap<>();
                for (Probe probe : probes) {
                    Index index = Objects.requireNonNull(
                                    detours.get(probe.index().id()))
                            .around(
                                    view.state(),
                                    TableReader.ready(
                                            view.state().index(probe.index().id())));
                    finders.put(probe, new CandidateFinder(view, index, probe.ranges(), _ -> true, trace));
                }
                return Lookup.allRows(
                        view,
                        new CombinedFinder(view, search, finders),
                        reader.fetcher(view, columns, room, trace),
                        trace,
                        place.lastAddress(),
                        limit);
            }

            @Override
            public boolean avoidsFromNowOn(TidemarkException failure) {
                return detours.values().stream().anyMatch(fallback -> fallback.avoidsFromNowOn(failure));
            }
        });
    }

    /** In address order. */
    public RowStream scan(LongPredicate files, @Nullable Sieve sieve, List<Column> columns, long after, long limit) {
        return open(
                List.of(),
                columns,
                after,
                (now, place, room) -> Scan.rows(
                        reader.wholeFiles(now, place.instant()),
                        files,
                        sieve,
                        columns,
                        place.lastAddress(),
                        limit,
                        room,
                        trace));
    }

    /** The live rows at these different addresses, in the same order. */
    public RowStream fetch(List<Long> addresses, List<Column> columns) {
        return open(List.of(), columns, Address.BEFORE_ALL, (now, place, room) -> {
            TableView view = reader.view(now, place.instant(), List.of());
            List<Entry> entries = addresses.stream()
                    .skip(addresses.indexOf(place.lastAddress()) + 1L)
                    .filter(address -> view.file(Address.fileId(address)) instanceof DataFile file
                            && Address.position(address) < file.rows())
                    .map(address -> new Entry(new byte[0], address))
                    .toList();
            return reader.fetcher(view, columns, room, trace).fetch(entries);
        });
    }

    /** About how many entries the runs have for it, those of dead rows too. It reads few blocks of each. */
    public long estimate(Probe probe) {
        IndexSpec index = probe.index().spec();
        List<KeyRange> all = probe.ranges().ranges();
        int sampled = Math.min(all.size(), MOST_RANGES_SAMPLED);
        List<KeyRange> sample = index.entryRanges(IntStream.range(0, sampled)
                .mapToObj(i -> all.get((int) ((long) i * all.size() / sampled)))
                .toList());
        RunReader runs = Readers.of(reader.context()).runs();
        List<Long> entries = reader.fanout()
                .map(List.copyOf(probe.index().coverage().runs().values()), stored -> {
                    try {
                        return runs.estimate(index.layout(), stored.run(), sample) * all.size() / Math.max(1, sampled);
                    } catch (TidemarkException unread) {
                        // The search itself recovers from that, if it needs this run at all.
                        return stored.run().rows();
                    }
                });
        return entries.stream().mapToLong(Long::longValue).sum();
    }

    private RowStream lookUp(Probe probe, PageToken start, boolean descending, List<Column> columns, long limit) {
        IndexSpec index = probe.index().spec();
        trace.searched(probe.index().name());
        TableReader.Question question = new TableReader.Question(
                index,
                probe.ranges(),
                start,
                AskedColumns.of(state, index, columns),
                _ -> true,
                false,
                descending,
                false);
        return watched(reader.rowsOf(state, question, limit, trace), List.of(probe));
    }

    private RowStream open(List<Probe> probes, List<Column> columns, long after, ResumingRows.Query query) {
        checkUnits(columns);
        return watched(reader.rowsOf(state, at(after), query), probes);
    }

    private RowStream watched(ResumingRows rows, List<Probe> probes) {
        rows.whenStuckOnALargeRow(() -> stuck.run());
        rows.checking(checkOfFiles);
        return new RowStream() {
            @Override
            protected @Nullable Row read() {
                try {
                    return rows.hasNext() ? rows.next() : null;
                } catch (TidemarkException e) {
                    throw (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.NOT_READY) && !areReady(probes)
                            ? ErrorCode.UNAVAILABLE.error(
                                    "An index went during the read, so repeat it. " + e.getMessage(), e)
                            : e;
                }
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    private boolean areReady(List<Probe> probes) {
        TableState now = reader.source().known();
        return probes.stream()
                .allMatch(probe -> now.indexes().get(probe.index().id()) instanceof Index index && index.ready());
    }

    /** For columns that a {@link Sieve} reads. */
    public void checkUnits(List<Column> columns) {
        reader.timeUnits().checkRead(state, first.instant(), columns.stream());
    }

    private PageToken at(long address) {
        return first.after(new Row(address, new Object[0]));
    }
}
