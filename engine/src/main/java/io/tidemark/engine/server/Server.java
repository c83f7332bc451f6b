package io.tidemark.engine.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.read.TableReader;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Answers for every table in a store, and sequences those for which it wrote the last fence. */
public final class Server implements AutoCloseable {
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
    private static final int LOCK_TIME_POLLS = 50;
    private static final Duration LOCK_TIME_POLL_PAUSE = Duration.ofMillis(10);

    private final Host host;
    private final Catalog catalog;
    private final ServerDirectory directory;
    private final Map<String, HostedTable> byId = new java.util.concurrent.ConcurrentSkipListMap<>();
    private final Map<String, HostedTable> byName = new java.util.concurrent.ConcurrentSkipListMap<>();

    /** {@code url} is where other nodes reach {@link #handle}. */
    public Server(NodeContext node, String url, ImportPolicy imports) {
        this.host = new Host(node, url, imports, new TaskBoard(node.scheduler()), new Lifetime(node.scheduler()));
        this.catalog = new Catalog(node.store());
        this.directory = new ServerDirectory(node.store());
    }

    public void start() {
        directory.add(host.url());
        host.lifetime().repeat("Reviewing tasks", REVIEW_INTERVAL, host.board()::review);
        host.lifetime()
                .repeat(
                        "Finding tables",
                        DISCOVERY_INTERVAL,
                        () -> catalog.names()
                                .forEach(name -> host.lifetime().attempt("Opening table " + name, () -> find(name))));
    }

    public TableState createTable(TableDefinition definition) {
        String name = definition.name();
        Optional<Catalog.Entry> previous = catalog.latest(name);
        if (previous.isPresent()) {
            HostedTable old = hosted(previous.get().tableId());
            if (!old.timeline().fresh().state().header().dropped()) {
                throw exists(name);
            }
            // The catalog will no longer lead anybody to it.
            old.purge();
        }
        Scheduler scheduler = host.node().scheduler();
        String id = scheduler.uniqueName();
        new TableLog(host.node().store(), id)
                .create(
                        new TableHeader(id, name, definition.schema(), definition.retention(), false),
                        scheduler.nowMillis());
        if (!catalog.claim(new Catalog.Entry(
                name, previous.map(entry -> entry.generation() + 1).orElse(0), id))) {
            throw exists(name);
        }
        return hosted(id).fresh();
    }

    public List<String> tableNames() {
        return catalog.names().stream().filter(name -> latest(name).isPresent()).toList();
    }

    /** Sees every commit that was acknowledged before this call. */
    public TableState table(String name) {
        return latest(name).orElseThrow(() -> noSuchTable(name));
    }

    /** The tables as this server last saw them, with no request to the store. */
    public List<TableState> knownTables() {
        return byName.values().stream()
                .map(table -> table.timeline().known().state())
                .filter(state -> !state.header().dropped())
                .toList();
    }

    /** An index's latest status. A lock time follows its step by one record, so this waits a moment for it. */
    public Index index(String table, String name) {
        TableState state = table(table);
        for (int i = 0;
                i < LOCK_TIME_POLLS
                        && state.index(name).awaitsLockTime(state.leader().epoch());
                i++) {
            host.node().scheduler().sleep(LOCK_TIME_POLL_PAUSE);
            state = table(table);
        }
        return state.index(name);
    }

    public TableReader reader(String table) {
        return open(table).reader();
    }

    /** Returns the command's instant. After {@code unavailable} its outcome is unknown. */
    public long execute(String table, Command command) {
        return open(table).execute(command);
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
                alreadyHosted(forward.tableId()).executeHere(Smile.read(forward.command(), Command.class));
            case Message.Ping ping -> alreadyHosted(ping.tableId()).succession().vouch();
            case Message.Poll poll -> host.board().poll(poll);
            case Message.Report report -> {
                host.board().report(report);
                yield true;
            }
        }));
    }

    @Override
    public void close() {
        host.lifetime().end();
        byId.values().forEach(table -> table.succession().resign());
        host.lifetime().attempt("Leaving the directory", () -> directory.remove(host.url()));
    }

    static TidemarkException noSuchTable(String name) {
        return ErrorCode.NOT_FOUND.error("There is no table '" + name + "'");
    }

    private static TidemarkException exists(String name) {
        return ErrorCode.EXISTS.error("Table '" + name + "' already exists");
    }

    private Optional<TableState> latest(String name) {
        // The second look follows the catalog, if the first showed that the name's table was dropped.
        return Stream.generate(() -> find(name))
                .limit(2)
                .takeWhile(Optional::isPresent)
                .map(table -> table.orElseThrow().timeline().fresh().state())
                .filter(state -> !state.header().dropped())
                .findFirst();
    }

    private HostedTable open(String name) {
        return find(name).orElseThrow(() -> noSuchTable(name));
    }

    private Optional<HostedTable> find(String name) {
        HostedTable known = byName.get(name);
        if (known != null && !known.timeline().known().state().header().dropped()) {
            return Optional.of(known);
        }
        Optional<HostedTable> found = catalog.latest(name).map(entry -> hosted(entry.tableId()));
        found.ifPresent(table -> {
            table.timeline().known();
            byName.put(name, table);
        });
        return found;
    }

    private HostedTable hosted(String id) {
        return byId.computeIfAbsent(id, unused -> new HostedTable(host, id)).started();
    }

    private HostedTable alreadyHosted(String id) {
        return Optional.ofNullable(byId.get(id)).orElseThrow(Succession::notLeading);
    }
}
