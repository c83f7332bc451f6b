package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Fanout;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.engine.verify.SourceVerdict;
import io.tidemark.engine.verify.Verification;
import io.tidemark.engine.verify.Verifier;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.vector.DeleteLogReader;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Answers the reads of one table at any retained instant. It holds the table's tail, so a server keeps one. */
public final class TableReader {
    private static final Duration REHEARSAL = Duration.ofSeconds(2);

    /** Enough for the first compiler to take up a lookup's code. */
    private static final int ROWS_REHEARSED_UNASKED = 300;

    /** A count of more rows than this has the tail settled first, which then takes little of its time. */
    private static final int MOST_ROWS_PROBED = 1 << 16;

    private static final int MOST_ROWS_OF_A_SHORT_RANGE = 1000;

    record Question(
            IndexSpec index,
            KeyRanges ranges,
            PageToken start,
            AskedColumns asked,
            LongPredicate files,
            boolean takenWhole,
            boolean descending,
            boolean exactTimes) {
        List<Column> columns() {
            return asked.columns();
        }

        FirstMatches firstMatches() {
            return new FirstMatches(index, ranges, descending, columns());
        }

        boolean needsNoValues() {
            return columns().isEmpty() && index.layout() == Layout.SORTED;
        }
    }

    private final NodeContext context;
    private final Readers readers;

    private final TableSource source;
    private final Recovery recovery;
    private final TableViews views;
    private final TimeUnits timeUnits;
    private final CacheWarmer warmth;
    private final BusyIndexes busy;
    private final PartFeed parts;
    private final NewsLoader news;
    private final StandIns standIns;
    private final PageMaps maps;
    private final HeavyDebt heavyDebt;
    private final long smallRunRows;
    private final long mostTailKeys;
    private int rehearsedRows;
    private final UntouchedRows untouched;

    /** A count of up to this many rows simply reads their keys. */
    private final long mostKeysFetched;

    public TableReader(NodeContext context, TableSource source) {
        this.context = context;
        this.readers = readersOf(context, source);

        this.source = source;
        this.heavyDebt = new HeavyDebt(readers, source, context.settings().smallRunRows());
        this.maps = new PageMaps(readers, source);
        this.timeUnits = source.timeUnits();
        this.recovery = new Recovery(source);
        this.views = new TableViews(context, readers, source, recovery);
        this.warmth = new CacheWarmer(readers, context.settings().smallRunRows());
        this.mostKeysFetched = 2 * context.settings().spreadPages();
        this.untouched = new UntouchedRows(readers, source, mostKeysFetched);
        this.mostTailKeys = context.settings().tailHeapKeys();
        this.smallRunRows = context.settings().smallRunRows();
        this.busy = new BusyIndexes(context.scheduler(), smallRunRows);
        this.parts = new PartFeed(readers, source, views, busy);
        this.news = new NewsLoader(readers, source, busy, smallRunRows);
        this.standIns = new StandIns(news);
    }

    private static Readers readersOf(NodeContext context, TableSource source) {
        Readers plain = Readers.of(context);
        ObjectStore both = source.withUnrecorded(plain.store());
        return new Readers(
                plain.store(),
                plain.scheduler(),
                plain.cache(),
                plain.parquet(),
                plain.runs(),
                plain.vectors(),
                new DeleteLogReader(both, plain.scheduler(), plain.cache()),
                new KeySetReader(both, plain.scheduler(), plain.cache()));
    }

    /**
     * For a server that starts: loads what lookups need, and runs one on each index so that their code is loaded. While
     * it has leisure it goes on for a little, since code that is not yet compiled cannot take a share of a heavy load.
     */
    public void warmUp(BooleanSupplier leisure) {
        if (source.known().indexes().values().stream().noneMatch(Index::ready)) {
            return;
        }
        warmth.noteLookup();
        keepWarm();

        long startNanos = readers.scheduler().nanoTime();
        int row = 0;
        while (rehearse(row)
                && leisure.getAsBoolean()
                && readers.scheduler().since(startNanos).compareTo(REHEARSAL) < 0) {
            row++;
        }
    }

    /** A server that was running when a large index became ready is then as prepared as one that has just started. */
    private void rehearseUnasked() {
        if (source.known().indexes().values().stream().noneMatch(Index::building)) {
            while (rehearsedRows < ROWS_REHEARSED_UNASKED && warmth.unasked() && rehearse(rehearsedRows)) {
                rehearsedRows++;
            }
        }
    }

    /** Looks one row of an early file up in each index. Returns false if there is none. */
    private boolean rehearse(int row) {
        TableState state = source.known();
        DataFile file = state.filesAt(state.instant())
                .limit(row + 1L)
                .reduce((_, later) -> later)
                .orElse(null);
        if (file == null || row >= file.rows()) {
            return false;
        }
        for (Index index : state.indexes().values()) {
            // A value of a sorted index may be frequent, and so cost many blocks.
            if (index.ready()
                    && index.spec().terms().plain()
                    && (index.spec().layout() == Layout.HASH || row % 8 == 0)) {
                Object[] value = readers.parquet()
                        .fetch(file.source(), index.spec().terms().leadingColumns(), new int[] {row})
                        .getFirst();
                try (Answer answer = begin(
                        index.name(),
                        new Probe(index, Condition.equalTo(value))::conditionOn,
                        null,
                        rehearsed(index.spec()).withLimit(1),
                        (_, _) -> _ -> {})) {
                    var unused = answer.hasNext();
                }
            }
        }
        return true;
    }

    private static ReadOptions rehearsed(IndexSpec index) {
        return index.covering()
                ? ReadOptions.LATEST.withColumns(
                        List.of(index.terms().sources().getFirst().name()))
                : ReadOptions.LATEST;
    }

    /** Call about once a second. It does little for a table that has had no lookup lately. */
    public void keepWarm() {
        if (warmth.wanted()) {
            TableState state = source.known();
            CompletableFuture<?> directories = readers.scheduler().start(() -> warmth.loadDirectories(state));
            readers.deletes().loadHeads(state.tail().log().shards());
            if (state.tail().keyCount() <= mostTailKeys) {
                views.warm(state);
            }
            readers.scheduler().awaitWhileWanted(directories);
        } else if (source.loaded()) {
            warmth.preload(source.known(), this::rehearseUnasked);
        }
    }

    /** Lookups will need the keys of these commits as soon as the log's end is confirmed, so their reads begin now. */
    public void expect(Supplier<List<Change>> unconfirmed) {
        if (warmth.wanted()) {
            readers.scheduler().start(() -> views.expect(unconfirmed.get()));
        }
    }

    /** Begins to make a new file's runs, for the indexes that have been asked lately. */
    public void expectDebt(ParquetSource file) {
        busy.askedLately(source.known()).forEach(index -> new DebtRuns(readers, index.spec()).expect(file));
    }

    public NodeContext context() {
        return context;
    }

    public TableSource source() {
        return source;
    }

    public TimeUnits timeUnits() {
        return timeUnits;
    }

    public Answer scan(ReadOptions options) {
        return begin(options, asked -> LaggingRead.begin(source, asked, state -> beginScan(state, asked)));
    }

    private Answer begin(ReadOptions options, Function<ReadOptions, Answer> read) {
        return new RenumberedReads(source).answer(options, asked -> LatestRead.begin(asked, read));
    }

    private Count counted(ReadOptions options, Function<ReadOptions, Count> read) {
        return new RenumberedReads(source).count(options, asked -> LatestRead.repeated(asked, read));
    }

    private Answer beginScan(TableState state, ReadOptions options) {
        PageToken start = start(state, options, state.id().hashCode(), false);
        List<Column> columns = AskedColumns.columns(state, options);
        timeUnits.checkRead(state, start.instant(), columns.stream());
        ReadTrace trace = new ReadTrace(options.explain());
        ResumingRows.Query query = (now, after, room) -> scanned(now, after, columns, options.limit(), room, trace);
        return new Answer(
                start,
                columns,
                options,
                trace,
                new ResumingRows(readers.scheduler(), recovery, query, state, start)
                        .checking(source.checkOfDeletes(state, start.instant())));
    }

    private Iterator<Row> scanned(
            TableState state, PageToken after, List<Column> columns, long limit, ReadRoom room, ReadTrace trace) {
        return limit <= ShortScan.MOST_ROWS
                ? ShortScan.rows(views.at(state, after.instant()), columns, after.lastAddress(), limit, room, trace)
                : Scan.rows(
                        wholeFiles(state, after.instant()),
                        _ -> true,
                        columns,
                        after.lastAddress(),
                        limit,
                        room,
                        trace);
    }

    /** Asks whichever index has the name now, and gives {@code condition} its columns. To keep to one index, use a {@link Probe}. */
    public Answer lookup(String indexName, Function<List<Column>, Condition> condition, ReadOptions options) {
        return lookup(indexName, index -> condition.apply(index.terms().values()), null, options);
    }

    /** Throws {@code not_found} if the probe's very index is gone. */
    public Answer lookup(Probe probe, ReadOptions options) {
        return lookup(probe.index().name(), probe::conditionOn, null, options);
    }

    /** Only the rows of some files, by their ids, for a caller that takes them all before it goes on. */
    public Answer lookup(Probe probe, LongPredicate files, ReadOptions options) {
        return lookup(probe.index().name(), probe::conditionOn, files, options);
    }

    private Answer lookup(
            String indexName,
            Function<IndexSpec, Condition> condition,
            @Nullable LongPredicate files,
            ReadOptions options) {
        warmth.noteLookup();
        return begin(
                options,
                asked -> begin(indexName, condition, files, asked, (state, question) -> {
                    checkUnits(state, question);
                    noteDemand(state, question);
                    return source.checkOfDeletes(state, question.start().instant());
                }));
    }

    private void noteDemand(TableState state, Question question) {
        if (!busy.wasAskedLately(question.index().id())
                && !context.store().distance().near()) {
            new ColdStart(readers, state, state.index(question.index().id())).begin();
        }
        if (busy.note(question.index().id(), question.ranges().ranges().size())
                && !context.store().distance().near()) {
            parts.keepRunning();
            news.keepUpWith(source.known());
            standIns.begin(state, question.index().id());
        } else {
            standIns.end(question.index().id());
        }
    }

    private void checkUnits(TableState state, Question question) {
        timeUnits.checkRead(
                state,
                question.start().instant(),
                Stream.concat(question.columns().stream(), question.index().terms().sources().stream()));
    }

    /** @param check of the question, which returns that of the rows' files */
    private Answer begin(
            String indexName,
            Function<IndexSpec, Condition> condition,
            @Nullable LongPredicate files,
            ReadOptions options,
            BiFunction<TableState, Question, LongConsumer> check) {
        KeptFetches fetches = new KeptFetches(maps::fetch);
        return new SpeculativeLookup(source, fresh -> {
                    TableState state = options.maxLag().isZero() || options.namedInstant() != null
                            ? fresh
                            : news.loadedWithin(options.maxLag(), fresh, indexName);
                    Question question = question(state, indexName, condition, files, options);
                    return answer(state, question, options, fetches, check.apply(state, question));
                })
                .answer(
                        options,
                        known -> cheapToLose(question(known, indexName, condition, files, options), known, options));
    }

    /** A count does nearly all its work before its first row. */
    private static boolean cheapToLose(Question question, TableState known, ReadOptions options) {
        // A followed table's wait is long enough for a short range too.
        return !question.needsNoValues()
                && (question.ranges().oneKey()
                        || (known.following() != null
                                && question.ranges().ranges().size() == 1
                                && options.limit() <= MOST_ROWS_OF_A_SHORT_RANGE));
    }

    private Answer answer(
            TableState state, Question question, ReadOptions options, KeptFetches fetches, LongConsumer checkOfFiles) {
        ReadTrace trace = new ReadTrace(options.explain());
        return new Answer(
                question.start(),
                question.columns(),
                options,
                trace,
                resuming(state, question, options.limit(), fetches, trace).checking(checkOfFiles));
    }

    /** @param limit about how many rows will be taken */
    private ResumingRows resuming(
            TableState state, Question question, long limit, KeptFetches fetches, ReadTrace trace) {
        ResumingRows.Query query = new ResumingRows.Query() {
            private final RunFallback fallback = new RunFallback(readers.store().health());
            private boolean mayStandIn = true;
            private boolean stoodIn;

            @Override
            @SuppressWarnings("ReferenceEquality")
            public Iterator<Row> rowsAfter(TableState now, PageToken after, ReadRoom room) {
                long instant = question.start().instant();
                TableView view =
                        views.at(heavyDebt.awaitPayment(now, question.index().id(), instant), instant);
                Index real = ready(view.state().index(question.index().id()));
                Index searched = mayStandIn ? standIns.searched(view.state(), real) : real;
                TableView judged = mayStandIn
                                && question.ranges().allExact()
                                && !question.needsNoValues()
                                && standIns.forDeletes(real.id()) instanceof LoadedState loaded
                        ? views.judgedBy(loaded, view)
                        : view;
                stoodIn = searched != real || judged != view;
                return rows(
                        question,
                        judged,
                        fallback.around(view.state(), searched),
                        fallback,
                        after,
                        limit,
                        fetches,
                        room,
                        trace);
            }

            @Override
            public boolean avoidsFromNowOn(TidemarkException failure) {
                return fallback.avoidsFromNowOn(failure);
            }

            @Override
            public boolean givesUpShortcuts() {
                mayStandIn = false;
                return stoodIn;
            }
        };
        return new ResumingRows(readers.scheduler(), recovery, query, state, question.start());
    }

    /** Begins an answer that its caller makes of several reads, all of one state and instant. */
    public Answer read(ReadOptions options, Function<PinnedRead, Answer> answer) {
        warmth.noteLookup();
        return begin(
                options,
                asked -> LaggingRead.begin(source, asked, state -> answer.apply(new PinnedRead(this, state, asked))));
    }

    /** Counts the rows of such an answer. */
    public Count count(ReadOptions options, Function<PinnedRead, Answer> answer) {
        return counted(options, asked -> Count.of(read(asked.withAddresses(), answer)));
    }

    ResumingRows rowsOf(TableState state, Question question, long limit, ReadTrace trace) {
        checkUnits(state, question);
        noteDemand(state, question);
        return resuming(state, question, limit, new KeptFetches(maps::fetch), trace);
    }

    ResumingRows rowsOf(TableState state, PageToken start, ResumingRows.Query query) {
        return new ResumingRows(readers.scheduler(), recovery, query, state, start);
    }

    Fanout fanout() {
        return views.fanout();
    }

    /** A view in which those indexes have little debt. */
    TableView view(TableState state, long instant, Collection<Long> indexIds) {
        TableState paid = state;
        for (long id : indexIds) {
            paid = heavyDebt.awaitPayment(paid, id, instant);
        }
        return views.at(paid, instant);
    }

    RowFetcher fetcher(TableView view, List<Column> columns, ReadRoom room, ReadTrace trace) {
        return new RowFetcher(
                view, new KeptFetches(maps::fetch), spread(), null, new KeyRanges(List.of()), columns, room, trace);
    }

    /** Counts the rows that {@link #lookup} would return. */
    public Count count(String indexName, Function<List<Column>, Condition> condition, ReadOptions options) {
        return counted(options, asked -> countOnce(indexName, condition, asked));
    }

    private Count countOnce(String indexName, Function<List<Column>, Condition> condition, ReadOptions options) {
        ReadOptions addresses = new ReadOptions(
                options.at(),
                null,
                options.limit(),
                options.after(),
                true,
                options.explain(),
                ReadOptions.Order.CHEAPEST,
                options.maxLag(),
                false,
                options.ofSource());
        return Count.of(lookup(indexName, condition, addresses));
    }

    /** By file id, the positions that are dead at an instant. The files must be in id order, and in the table then. */
    public Map<Long, RoaringBitmap> deadPositions(List<DataFile> files, long at) {
        TableState state = source.fresh();
        files.stream().mapToLong(DataFile::id).forEach(source.checkOfDeletes(state, at));
        return views.recovering(
                isLarge(state) ? views.settled(state, at, false) : state, at, view -> deadPositions(view, files));
    }

    /** Has the workers map the pages of all files. Returns how many files have a map or need none. */
    public long mapFiles() {
        return maps.mapAll();
    }

    /** Compares a whole index with the data at an instant, or at the latest one. */
    public Verification verify(String indexName, @Nullable Long at) {
        return at == null
                ? LatestRead.repeated(ReadOptions.LATEST, _ -> verifyOnce(indexName, null))
                : verifyOnce(indexName, at);
    }

    private Verification verifyOnce(String indexName, @Nullable Long at) {
        return source.whilePinned((state, goesNoFurther) -> {
            long indexId = ready(state.index(indexName)).id();
            long instant = at == null ? SourceHeads.latest(state) : SnapshotInstants.resolveRows(state, at);
            state.checkReadable(instant);
            TableState settled = source.surveyors(state) == null ? state : views.settled(state, instant, true);
            // The first round after a build can outlast the retention. The next has less to do.
            while (at == null && instant < settled.horizon()) {
                instant = SourceHeads.latest(settled);
                settled.checkReadable(instant);
                settled = views.settled(settled, instant, true);
            }
            goesNoFurther.accept(settled);
            return verify(settled, instant, indexId);
        });
    }

    private Verification verify(TableState pinned, long instant, long indexId) {
        SourceVerdict withSource = source.compareWithSource(pinned, instant);
        Function<TableView, Verification> verifier =
                view -> new Verifier(view, ready(view.state().index(indexId)), source.surveyors(view.state()))
                        .verify(withSource.liveRows());
        // A view may need a later state, which takes a pin of its own.
        return withSource.apply(views.recovering(
                pinned,
                instant,
                view -> view.state().instant() <= pinned.instant()
                        ? verifier.apply(view)
                        : source.whilePinned((later, _) -> views.recovering(later, instant, verifier))));
    }

    private Question question(
            TableState state,
            String indexName,
            Function<IndexSpec, Condition> condition,
            @Nullable LongPredicate files,
            ReadOptions options) {
        IndexSpec index = ready(state.index(indexName)).spec();
        KeyRanges ranges = KeyRanges.of(condition.apply(index), indexName, index);
        AskedColumns asked = AskedColumns.of(state, index, options, readers.cache());
        if (options.order().ofIndex() && index.layout() == Layout.HASH) {
            throw ErrorCode.INVALID.error(
                    "Cannot give rows in the order of the hash index '" + indexName + "'. Create a sorted index.");
        }
        boolean inIndexOrder = options.order().ofIndex()
                || (options.order() == ReadOptions.Order.CHEAPEST
                        && index.covering()
                        && !ranges.mayRepeatRowsOf(index)
                        && asked.covered());
        boolean descending = options.order() == ReadOptions.Order.DESCENDING;
        int query = Objects.hash(state.id(), index.id(), ranges.fingerprint());
        PageToken start = start(
                state, heavyDebt.avoidedBy(options, state, index.id()), descending ? ~query : query, inIndexOrder);
        return new Question(
                index,
                ranges,
                start,
                asked,
                files == null ? _ -> true : files,
                files != null,
                descending,
                options.exactTimes());
    }

    private Iterator<Row> rows(
            Question question,
            TableView view,
            Index searched,
            RunFallback fallback,
            PageToken place,
            long limit,
            KeptFetches fetches,
            ReadRoom room,
            ReadTrace trace) {
        IndexSpec index = question.index();
        long after = place.lastAddress();
        if (place.lastKey() != null) {
            return inIndexOrder(
                    question,
                    view,
                    searched,
                    place.lastEntry(view, question.firstMatches()),
                    limit,
                    fetches,
                    room,
                    trace);
        }
        if (index.covering()
                && !question.takenWhole()
                && question.asked().covered()
                && coveredByAddress(question, view, searched, after, limit, room, trace)
                        instanceof Iterator<Row> covered) {
            return covered;
        }
        CandidateFinder finder = new CandidateFinder(view, searched, question.ranges(), question.files(), trace);
        if (!question.needsNoValues() || limit <= mostKeysFetched || finder.seeksOneRecordKey()) {
            RowFetcher fetcher = fetcher(view, question, fetches, room, trace);
            return question.takenWhole()
                    ? Lookup.allRows(view, finder, fetcher, trace, after, limit)
                    : Lookup.rows(view, finder, fetcher, trace, after, limit);
        }
        boolean unsettled = view.state().tail().unsettledBy(view.instant());
        AddressWindow first = new AddressWindow(
                after, 2 * (int) Math.min(limit, MOST_ROWS_PROBED / 2), finder::searches, _ -> false, room);
        finder.fill(first);
        long[] candidates = first.finish();
        boolean needsManyKeys = unsettled && candidates.length > mostKeysFetched;
        Supplier<LongPredicate> exempt =
                needsManyKeys && candidates.length < MOST_ROWS_PROBED ? untouched.among(view, candidates) : null;
        if (needsManyKeys && exempt == null) {
            TableView settled = views.at(views.settled(view.state(), view.instant(), false), view.instant());
            return Lookup.rows(
                    settled,
                    finder(settled, question, fallback, trace),
                    fetcher(settled, question, fetches, room, trace),
                    trace,
                    after,
                    limit);
        }
        if (exempt != null) {
            trace.note(() -> "Workers probe the record-key index for the tail's keys, so few keys are fetched");
        }
        return Lookup.rows(
                view, finder, fetcher(view, question, fetches, room, trace).exempting(exempt), trace, first, limit);
    }

    private RowFetcher fetcher(TableView view, Question question, KeptFetches fetches, ReadRoom room, ReadTrace trace) {
        return new RowFetcher(
                        view, fetches, spread(), question.index(), question.ranges(), question.columns(), room, trace)
                .withExactTimes(question.exactTimes());
    }

    private Function<List<Entry>, Iterator<Row>> fetchingEntries(
            TableView view, Question question, KeptFetches fetches, ReadRoom room, ReadTrace trace) {
        if (!question.ranges().mayRepeatRowsOf(question.index())) {
            return fetcher(view, question, fetches, room, trace)::fetch;
        }
        FirstMatches first = question.firstMatches();
        RowFetcher fetcher = new RowFetcher(
                view, fetches, spread(), question.index(), question.ranges(), first.columns(), room, trace);
        return entries -> first.among(fetcher.fetch(entries));
    }

    private SpreadFetch spread() {
        return new SpreadFetch(
                readers.scheduler(),
                source.readWorkers(),
                maps,
                context.settings().spreadPages());
    }

    private Iterator<Row> inIndexOrder(
            Question question,
            TableView view,
            Index index,
            Entry after,
            long limit,
            KeptFetches fetches,
            ReadRoom room,
            ReadTrace trace) {
        boolean covered = !question.ranges().mayRepeatRowsOf(index.spec())
                && question.asked().covered();
        if (covered) {
            trace.note(() -> "The index has all the columns, so no row is fetched");
        }
        Function<List<Entry>, Iterator<Row>> liveRows = covered
                ? new CoveredRows(view, question.asked())::of
                : fetchingEntries(view, question, fetches, room, trace);
        EntryFinder finder = new EntryFinder(view, index, question.ranges(), question.files(), trace);
        OrderedLookup lookup = new OrderedLookup(
                covered ? finder.judgingBy(liveRows) : finder,
                liveRows,
                covered ? Batches.withNoFetch(limit) : Batches.toFetch(view, limit),
                trace,
                after,
                question.descending(),
                smallRunRows,
                room);
        return new ReadAhead(readers.scheduler(), room.frugal() ? 0 : Batches.AHEAD, lookup);
    }

    /** Null if there are too many entries to sort. */
    private @Nullable Iterator<Row> coveredByAddress(
            Question question, TableView view, Index index, long after, long limit, ReadRoom room, ReadTrace trace) {
        OrderedLookup lookup = new OrderedLookup(
                new EntryFinder(view, index, question.ranges(), question.files(), trace),
                new CoveredRows(view, question.asked())::withoutKeys,
                Batches.withNoFetch(limit),
                trace,
                new Entry(new byte[0], Address.BEFORE_ALL),
                false,
                smallRunRows,
                room);
        if (!lookup.sortByAddress(after)) {
            trace.note(() -> "There are too many entries to sort by address, so the rows are fetched");
            return null;
        }
        trace.note(() -> "The index has all the columns, so no row is fetched");
        return new ReadAhead(readers.scheduler(), 0, lookup);
    }

    private static CandidateFinder finder(TableView view, Question question, RunFallback fallback, ReadTrace trace) {
        return new CandidateFinder(
                view,
                fallback.around(
                        view.state(), ready(view.state().index(question.index().id()))),
                question.ranges(),
                question.files(),
                trace);
    }

    TableView wholeFiles(TableState state, long instant) {
        return views.at(isLarge(state) ? views.settled(state, instant, false) : state, instant);
    }

    /** Whether reading its keys takes longer than a round of settling. */
    private boolean isLarge(TableState state) {
        return state.files().live().rows() > 4 * smallRunRows;
    }

    private Map<Long, RoaringBitmap> deadPositions(TableView view, List<DataFile> asked) {
        List<DataFile> files = asked.stream()
                .map(file -> Objects.requireNonNull(view.file(file.id()), "The file is not in the table"))
                .toList();
        Liveness liveness =
                view.liveness().forRows(files.stream().mapToLong(DataFile::rows).sum());
        Map<Long, RoaringBitmap> dead = new TreeMap<>();
        List<DeletionVector> vectors = liveness.vectors(files, new DoubtedKeys(view, spread())::decide);
        for (int i = 0; i < files.size(); i++) {
            dead.put(files.get(i).id(), vectors.get(i).deadAt(view.instant()));
        }
        return dead;
    }

    public static Index ready(Index index) {
        if (!index.ready()) {
            throw ErrorCode.NOT_READY.error("Cannot use the index '" + index.name() + "': "
                    + (index.building() ? "it is still building" : "it has failed: " + index.reason()));
        }
        return index;
    }

    static PageToken start(TableState state, ReadOptions options, int query, boolean inIndexOrder) {
        Long at = options.at();
        PageToken start = options.after() instanceof String page
                ? PageToken.parse(page)
                : PageToken.first(state, at == null ? SourceHeads.latest(state) : at, query, inIndexOrder);
        // Where the order is free, it stays that of the first page.
        boolean reordered = options.order() != ReadOptions.Order.CHEAPEST && inIndexOrder != (start.lastKey() != null);
        if (start.query() != query || reordered || (at != null && at != start.instant())) {
            throw ErrorCode.INVALID.error(
                    "Invalid \"after\": it continues another table, index, condition, order or instant. Repeat the first request with it.");
        }
        state.checkReadable(start.instant());
        return options.after() == null ? start : start.checkedIn(state);
    }
}
