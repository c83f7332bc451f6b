package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.backup.Backup;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.backup.BackupReport;
import io.tidemark.engine.cleanup.InstantAges;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.cluster.panel.Neighbours;
import io.tidemark.engine.cluster.panel.PanelService;
import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.ExplainDelay;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.index.KeptEntries;
import io.tidemark.engine.isolation.StoreQueues;
import io.tidemark.engine.isolation.Writers;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.engine.rpc.Machines;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.format.tail.KeptHashes;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Restarts;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers for every table in a store, and sequences those for which it wrote the last fence. */
public final class Server implements AutoCloseable {
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
    private static final Duration TABLE_REVIEW_INTERVAL = Duration.ofSeconds(1);
    /** With the store out of reach, the other servers find out by the silence. */
    private static final Duration LONGEST_HAND_OVER = Duration.ofSeconds(1);

    private static final Duration LOCK_TIME_WAIT = Duration.ofMillis(500);

    private final Host host;
    private final ServerDirectory directory;
    private final HostedTables tables;
    private final StepDownPolicy stepDown;
    private final StoreQueues queues;
    private final TableMaker maker;
    private final FileRoom fileRoom;
    private final RepeatedCreations creations;
    private final DropsByName dropsByName;
    private final ForerunnerRequests forerunners;

    public Server(NodeContext node, String url, ImportPolicy imports) {
        this(node, url, imports, Membership.UNKNOWN);
    }

    /** {@code url} is where other nodes reach {@link #handle}. */
    public Server(NodeContext node, String url, ImportPolicy imports, Membership membership) {
        this(node, url, imports, membership, LogMemory.NONE, Migrations.NONE);
    }

    public Server(
            NodeContext node,
            String url,
            ImportPolicy imports,
            Membership membership,
            LogMemory memory,
            Migrations migrations) {
        WritesInFlight writes = new WritesInFlight(node.scheduler());
        this.fileRoom = new FileRoom(node.scheduler().heap(), membership::smallestServerHeapBytes, this::heldTables);
        TaskBoard board = new TaskBoard(node.scheduler(), writes);
        Neighbours neighbours = new Neighbours(membership::liveServers, board::workerUrls);
        this.host = new Host(
                node,
                url,
                imports,
                new KeptHashes(node.scheduler()),
                new KeptEntries(),
                writes,
                board,
                new Lifetime(node.scheduler()),
                new RoundQueues(node.scheduler()),
                new Candidacy(),
                new Placement(url, membership),
                new LiveNameSync(node, migrations, membership),
                fileRoom,
                memory,
                new PanelService(node, url, neighbours),
                migrations);
        this.tables = new HostedTables(host);
        this.stepDown = new StepDownPolicy(host, tables);
        this.queues = new StoreQueues(node.scheduler(), node.store(), host.board());
        this.maker = new TableMaker(host, tables);

        this.creations = new RepeatedCreations(host, tables);
        this.forerunners = new ForerunnerRequests(node);
        this.dropsByName = new DropsByName(host, tables);
        this.directory = new ServerDirectory(node.store());
        host.lifetime().repeat("Watching tables", Pings.INTERVAL, tables::beat);
    }

    /** Until this call the server follows its tables, but sequences none. */
    public void start() {
        directory.add(host.url());
        host.candidacy().begin();
        host.panel().start();
        // The leaving of an earlier server at this address may land after this one has joined.
        host.lifetime().repeat("Staying in the directory", DISCOVERY_INTERVAL, () -> {
            if (!directory.urls().contains(host.url()) && host.lifetime().alive()) {
                directory.add(host.url());
            }
        });
        host.lifetime().repeat("Judging the stores", StepDownPolicy.INTERVAL, stepDown::review);
        host.lifetime().repeat("Reviewing tasks", REVIEW_INTERVAL, () -> {
            host.board().noteCpus(host.placement().membership().cpus());
            host.board().noteHeaps(host.placement().membership().heapBytes());
            host.board().review();
        });
        queues.watch(
                host.lifetime(),
                () -> Writers.of(knownTables(), host.node().scheduler().nowMillis()));
        host.lifetime().repeat("Finding tables", DISCOVERY_INTERVAL, tables::readAgenda);
        host.lifetime().repeat("Opening and closing tables", TABLE_REVIEW_INTERVAL, () -> {
            fileRoom.fitCaches();
            tables.review();
        });
    }

    /** Returns when the first tables that are awake have loaded, or have failed to. A large one takes many seconds. */
    public void openTables() {
        host.lifetime()
                .attempt(
                        "Finding tables",
                        () -> tables.readAgenda()
                                .forEach(table -> host.lifetime().attempt("Opening a table", table.watch()::load)));
    }

    public void warmUp() {
        new TableWarmUp(host, tables).run();
    }

    public TableState createTable(TableDefinition definition) {
        return createTable(vacancy(definition.name(), Caller.PRESENT), definition);
    }

    public TableState createTable(FreeName vacancy, TableDefinition definition) {
        String id = vacancy.newId();
        return createTable(vacancy, definition.header(id), List.of());
    }

    /** The table gets its name only after the commands have run, so nobody sees it half made. */
    public TableState createTable(FreeName vacancy, TableHeader header, List<Command> first) {
        return maker.create(vacancy, header, first);
    }

    /** Throws {@code exists} if a table has the name. */
    public FreeName vacancy(String name, Caller caller) {
        return maker.vacancy(name, caller);
    }

    /** Returns the table that {@code create} makes, or that an earlier copy of the caller's request made. */
    public TableState createOnce(String name, Caller caller, Supplier<TableState> create) {
        return creations.once(name, caller, create);
    }

    /** One listing of the store, which opens no table. */
    public List<String> tableNames() {
        return host.liveNames().all();
    }

    /** Sees every commit that was acknowledged before this call. */
    public TableState table(String name) {
        return findTable(name).orElseThrow(() -> noSuchTable(name));
    }

    /**
     * As {@link #table}, for a writer that knows the table and only wants news of its indexes. The sequencer has those
     * first, so it does not ask the store. If it was deposed a moment ago, the writer is merely a straggler.
     */
    public TableState tableForWriter(String name, String knownId) {
        HostedTable table = open(name);
        TableState known = table.known();
        if (!known.id().equals(knownId)
                || known.header().dropped()
                || table.takeovers().leadership().isEmpty()) {
            return table(name);
        }
        host.writes().partBegins();
        return known;
    }

    /**
     * The table with no request, if this server takes itself for its sequencer. That state was fresh if a later record of the same
     * term succeeds, and proves nothing otherwise.
     */
    public Optional<TableState> tableInOwnTerm(String name) {
        return tables.known(name)
                .flatMap(table -> table.takeovers().leadership())
                .map(leader -> leader.term().state())
                .filter(state -> MigrationGate.admits(host, state));
    }

    /** As this server last saw it, if it has it open. */
    public Optional<TableState> knownTable(String name) {
        return tables.known(name).map(HostedTable::known);
    }

    public boolean sequences(String table) {
        return open(table).takeovers().leadership().isPresent();
    }

    /** The open tables as this server last saw them, with no request to the store. */
    public List<TableState> knownTables() {
        return tables.loaded().stream()
                .map(table -> table.timeline().known().state())
                .filter(state -> !state.header().dropped())
                .toList();
    }

    /** Also those that have no name yet. */
    private List<TableState> heldTables() {
        return tables.all().stream()
                .map(HostedTable::timeline)
                .filter(Timeline::loaded)
                .map(timeline -> timeline.known().state())
                .filter(state -> !state.header().dropped())
                .toList();
    }

    /** An index's latest status. A lock time follows its step by one record, so this waits a moment for it. */
    public Index index(String table, String name) {
        TableState fresh = table(table);
        // A ready one's debt must count the files that reads have met.
        TableState state = fresh.index(name).ready() ? asRead(fresh) : fresh;
        Predicate<TableState> early = seen -> seen.findIndex(name)
                .filter(index -> index.awaitsLockTime(seen.leader().epoch()))
                .isPresent();
        if (!early.test(state)) {
            return state.index(name);
        }
        awaitWhile(tables.hosted(state.id()), LOCK_TIME_WAIT, early);
        return table(table).index(name);
    }

    /** Waits while the index is building, as far as this server knows. That takes no request to the store. */
    public void awaitBuild(String table, String name, Duration longest) {
        awaitWhile(
                open(table),
                longest,
                state -> state.findIndex(name).filter(Index::building).isPresent());
    }

    /** Why the table's builds are delayed, if its sequencer knows of a reason and answers at once. */
    public @Nullable String delayOfBuilds(String table) {
        try {
            return execute(table, new ExplainDelay()).reason();
        } catch (TidemarkException unanswered) {
            return null;
        }
    }

    private void awaitWhile(HostedTable table, Duration longest, Predicate<TableState> test) {
        table.timeline().advances().await(host.node().scheduler(), longest, () -> !test.test(table.known()));
    }

    /** Whether the table of this name follows an Iceberg table, as far as this server knows. */
    public boolean follows(String name) {
        return Names.valid(name)
                && tables.find(name).filter(table -> table.source().followed()).isPresent();
    }

    /** From a fresh state, one that is not behind what this server's reads have shown of a followed table, unless its follower is stuck. */
    public TableState asRead(TableState fresh) {
        return fresh.following() != null && source(fresh).awaitRecordsOfReads() ? table(fresh.name()) : fresh;
    }

    public SourceView source(String table) {
        return open(table).source();
    }

    public SourceView source(TableState table) {
        return tables.hosted(table.id()).source();
    }

    /** By name, of the followed tables that this server sequences. Asking keeps none of them awake. */
    public Map<String, Duration> lags() {
        Map<String, Duration> lags = new TreeMap<>();
        tables.loaded().stream()
                .filter(table -> table.known().following() != null && !table.dropped())
                .forEach(table -> table.takeovers()
                        .leadership()
                        .ifPresent(leader ->
                                lags.put(table.known().name(), leader.follower().lag())));
        return lags;
    }

    /** Its reads find out for themselves whether the table has woken or was dropped, so a known one costs no request here. */
    public TableReader reader(String table) {
        queues.noteLookup();
        return tables.known(table).orElseGet(() -> open(table)).reader();
    }

    /** As by name, but never that of a later table of the name. */
    public TableReader reader(TableState table) {
        queues.noteLookup();
        return tables.hosted(table.id()).reader();
    }

    /** Returns the command's instant. After {@code unavailable} its outcome is unknown. */
    public <R> R execute(String table, SequencerRequest<R> command) {
        return execute(table, command, Caller.PRESENT);
    }

    public <R> R execute(String table, SequencerRequest<R> command, Caller caller) {
        return open(table).execute(command, null, caller);
    }

    public <R> R execute(TableState table, SequencerRequest<R> command) {
        return execute(table, command, Caller.PRESENT);
    }

    /** As by name, but it undoes nothing that came after this state, and leaves a later table of the name alone. */
    public <R> R execute(TableState table, SequencerRequest<R> command, Caller caller) {
        return tables.hosted(table.id()).execute(command, table, caller);
    }

    /**
     * Call it before telling a client that its commit of files is invalid. Returns false if another copy has committed. Only
     * the sequencer knows of one that is still loading, and it rejects an empty commit of the same id if there is none.
     */
    public boolean rejectCommit(TableState table, String requestId) {
        try {
            tables.hosted(table.id()).execute(new Commit(requestId, List.of(), List.of(), false));
            return false;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.INVALID) {
                return true;
            }
            throw e;
        }
    }

    /** Whether, as of this state, a copy of the commit was rejected and none has committed. */
    public boolean wasRejected(TableState table, Commit commit) {
        return commit.isOvertaken(0, new PastRequests(host.node(), table));
    }

    /** As {@link #rejectCommit}, and the next table of the name will know of it. */
    public void rejectForGood(TableState table, String requestId) {
        forerunners.noteRejection(table);
        rejectCommit(table, requestId);
    }

    /** @param requestId once this table has committed it, the answer is no */
    public boolean wasRejectedByForerunner(TableState table, Commit rejected, String requestId) {
        return forerunners.wasRejectedBefore(table, rejected)
                && new PastRequests(host.node(), table).instantOf(requestId).isEmpty();
    }

    /** As {@link #table}, but never a later table of the name. */
    public TableState latest(TableState table) {
        return tables.hosted(table.id()).fresh();
    }

    /** For a client's repeat, whose first attempt came after that instant. */
    public void refuseIfOvertaken(TableState table, Alteration repeat, long firstSeen) {
        if (repeat.wouldUndoAnyAfter(firstSeen, tables.hosted(table.id()).timeline())) {
            throw ErrorCode.REFUSED.error("Another request may have changed this setting since instant " + firstSeen
                    + ", and a repeat would undo that");
        }
    }

    /** Whether such a record came after that instant, as far as this server has read the log. True too if that part is trimmed. */
    public boolean mayHaveRecorded(TableState table, Predicate<Change> wanted, long afterInstant) {
        return tables.hosted(table.id()).timeline().mayHaveRecorded(wanted, afterInstant);
    }

    /** As {@link #table}, for a drop that gives only a name. */
    public TableState tableToDrop(String name) {
        return findTable(name).orElseThrow(() -> {
            dropsByName.missed(name);
            return noSuchTable(name);
        });
    }

    /** For a commit of files that does not say which table of the name it means. */
    public void refuseLateCopy(TableState table, String requestId) {
        forerunners.refuseLateCopy(tables.hosted(table.id()), requestId);
    }

    /** For a commit that was first sent to an earlier table of the name, which its client had seen at that instant. */
    public void refuseIfCommittedEarlier(TableState table, String requestId, String earlierId, long seen) {
        forerunners.refuseIfCommitted(table, requestId, earlierId, seen);
    }

    public boolean awaitsSearchForOriginals(TableState table) {
        return host.migrations().awaitsSearchForOriginals(host.node(), table);
    }

    /** What a purge cannot tell yet. */
    public Stream<Unerased.Holder> unerasedUntilMigrated(TableState table) {
        return host.migrations().unerased(host.node(), table);
    }

    public BareRequests bareRequestsTo(TableState table) {
        return new BareRequests(host.node().store(), table);
    }

    public DropsByName dropsByName() {
        return dropsByName;
    }

    /** @param keepRows for a while, as {@link DropsByName#kept} lists them */
    public void dropTable(TableState table, boolean keepRows, Caller caller) {
        tables.lostEntries().requireEntryOf(table);
        dropsByName.admit(table, keepRows, caller);
        forerunners.save(table);
        tables.hosted(table.id()).drop(new DropTable(), table, caller);
    }

    /** For a caller that has named the table by its id. It is void if the table was altered after the instant. */
    public void dropTableAsOf(TableState table, long seen, Caller caller) {
        tables.lostEntries().requireEntryOf(table);
        forerunners.save(table);
        tables.hosted(table.id()).drop(new DropTable().asOf(() -> seen), table, caller);
    }

    /** For a table whose creation was cut short before it got its name. */
    public void dropUnnamed(TableState unnamed) {
        host.lifetime().attempt("Dropping the unnamed table " + unnamed.id(), () -> maker.giveUp(unnamed));
    }

    public BackupReport backUp(BackupPlace place, BackupProgress progress) {
        return new Backup(
                        host.node().scheduler(),
                        host.node().store(),
                        host.memory(),
                        id -> new BackedUpTable(host, tables, id),
                        place,
                        progress)
                .run();
    }

    /** Why this server has stood down, if it has. */
    public Optional<String> unfitness() {
        return host.candidacy().unfitness();
    }

    /** The table once it has risen to the level, or as it is if the nodes do not agree on that yet. */
    public TableState atLevel(int level, TableState table) {
        return tables.hosted(table.id()).atLevel(level, table);
    }

    /** Whoever is shown a table's level may be waiting for it to rise, which that of a resting table does only once it is woken. */
    public void wakeIfBehind(TableState table) {
        tables.hosted(table.id()).wakeIfBehind(table);
    }

    /** The feature level that a table would get now. */
    public int levelOfNewTables() {
        return host.placement().membership().agreedLevel();
    }

    public FileRoom fileRoom() {
        return fileRoom;
    }

    public long unreadableTables() {
        return tables.all().stream()
                .filter(table -> table.timeline().isUnreadable())
                .count();
    }

    /** Lower instants were given out before the store's last restore. Zero if it has had none. */
    public long restoredInstant() {
        return restarts().restoredInstant();
    }

    public Restarts restarts() {
        return host.memory().restarts();
    }

    public WritesInFlight writes() {
        return host.writes();
    }

    public TaskBoard board() {
        return host.board();
    }

    /** Includes servers that died without leaving. */
    public List<String> serverUrls() {
        return directory.urls();
    }

    /** Answers what another node sent through its {@link Transport}. */
    public byte[] handle(byte[] message) {
        return Smile.write(Result.of(() -> switch (Smile.read(message, Message.class)) {
            case Message.Forward forward ->
                tables.alreadyHosted(forward.tableId())
                        .executeHere(
                                (SequencerRequest<?>) Smile.read(forward.command(), SequencerRequest.class),
                                forward.caller());
            case Message.ToPanelist question -> host.panel().answer(question);
            case Message.TryStores question -> stepDown.canUse(question.stores());
            case Message.TrySource question -> SourceHandOver.reaches(host, question.source());
            case Message.TakeFollowed offer -> SourceHandOver.take(host, tables, offer);
            case Message.Ping ping ->
                tables.alreadyHosted(ping.tableId()).takeovers().vouch().orElseThrow(TakeoverPolicy::notLeading);
            case Message.AskEnd ask ->
                tables.alreadyHosted(ask.tableId()).end().answer(ask).orElseThrow(TakeoverPolicy::notLeading);
            case Message.PingAll ping -> new Message.Instants(tables.vouchFor(ping.tableIds()));
            case Message.Wake wake -> {
                tables.open(wake.tableId()).wakeRequest().callHere();
                yield true;
            }
            case Message.AskHashes ask -> new Message.Hashes(host.hashes().sectionsOf(ask.keySets()));
            case Message.AskParts ask -> host.hashes().coming().after(ask.tableId(), ask.after());
            case Message.Poll poll ->
                host.board()
                        .poll(poll, Machines.areOne(host.url(), poll.url()), queues.areTimed())
                        .with(queues.rooms(), host.placement().membership().agreedLevel());
            case Message.RanOutOfMemory exit -> host.board().noteOutOfMemory(exit.worker(), exit.counts());
            case Message.Stopping stopping -> host.board().noteStopping(stopping.worker());
            case Message.Report report -> {
                Message.Report heard = MissingFileCheck.at(report, host.node().store());
                host.board().report(OutputCheck.at(heard, host.board(), host.node()));
                yield true;
            }
        }));
    }

    /** Lets other servers sequence this one's tables at once. It goes on answering, and takes none of them back. */
    public void handOver() {
        host.candidacy().end();
        Scheduler scheduler = host.node().scheduler();
        Runnable passOnAges = () -> InstantAges.passOnAll(host.node(), host.lifetime());
        CompletableFuture<?>[] each = Stream.concat(
                        tables.all().stream().<Runnable>map(table -> table.takeovers()::handOver),
                        Stream.of(passOnAges))
                .map(scheduler::start)
                .toArray(CompletableFuture<?>[]::new);
        scheduler.awaitDone(CompletableFuture.allOf(each), LONGEST_HAND_OVER);
    }

    @Override
    public void close() {
        host.lifetime().end();
        tables.all().forEach(table -> table.takeovers().resign());
        tables.room().recount(List.of());
        host.panel().close();
        host.lifetime().attempt("Leaving the directory", () -> directory.remove(host.url()));
    }

    static TidemarkException noSuchTable(String name) {
        return ErrorCode.NOT_FOUND.error("There is no table '" + name + "'");
    }

    public Optional<TableState> findTable(String name) {
        // The second look follows the catalog, if the first showed that the name's table was dropped.
        return Stream.generate(() -> tables.find(name))
                .limit(2)
                .takeWhile(Optional::isPresent)
                .map(table -> table.orElseThrow().latest())
                .filter(state -> !state.header().dropped())
                .findFirst();
    }

    private HostedTable open(String name) {
        return tables.find(name).orElseThrow(() -> noSuchTable(name));
    }
}
