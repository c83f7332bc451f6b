package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.catalog.marked.LiveNames;
import io.tidemark.timeline.catalog.marked.NameEntries;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ManyTablesTest {
    private static final Settings CROWDED =
            Settings.DEFAULT.with(Map.of("open_tables", "1", "idle_millis", "100", "upkeep_millis", "1200"));

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final List<String> listed = new CopyOnWriteArrayList<>();
    private final Map<String, Server> servers = new ConcurrentHashMap<>();
    private final List<Worker> workers = new ArrayList<>();

    @AfterEach
    void stop() {
        workers.forEach(Worker::close);
        servers.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void tablesAreSpreadOverTheServersAndRestWhenIdle() {
        Server first = startServer("a");
        Server second = startServer("b");
        startWorker();
        List<TableState> tables =
                IntStream.range(10, 40).mapToObj(i -> create(first, "t" + i)).toList();
        List<String> sequencers = new ArrayList<>();
        for (TableState table : tables) {
            first.execute(table, new Compact(false));
            sequencers.add(first.table(table.name()).leader().url());
        }
        assertThat(sequencers).contains("a", "b");
        eventually(
                () -> tables.stream().allMatch(table -> stored(table).leader().resting()));
        eventually(() -> first.knownTables().isEmpty() && second.knownTables().isEmpty());
        eventually(() -> new WakeSchedule(store).current().stream().allMatch(entry -> entry.dueMillis() > 0));
        assertThat(new WakeSchedule(store).current()).hasSize(tables.size());

        listed.clear();
        assertThat(second.tableNames())
                .isEqualTo(tables.stream().map(TableState::name).toList());
        assertThat(listed).noneMatch(folder -> folder.startsWith("log/"));
        assertThat(second.table("t10").leader().resting())
                .as("a read wakes nothing")
                .isTrue();
        assertThat(second.execute("t10", new Clean(0L, false)))
                .isGreaterThan(tables.getFirst().instant());
    }

    @Test
    void aWokenTableIsTakenOverByAServerThatNobodyAsks() {
        Server first = startServer("a");
        TableState table = create(first, "t");
        first.execute(table, new Compact(false));
        eventually(() -> stored(table).leader().resting());
        first.execute(table, new CreateIndex(new IndexPlanned("plan", "by_n", List.of("n"), null, 0)));
        servers.remove("a").close();
        startServer("b");
        startWorker();
        eventually(() -> stored(table).leader().lastTakeover() != null
                && stored(table).index("by_n").ready());
        assertThat(stored(table).leader().lastTakeover())
                .extracting("from", "to", "handedOver")
                .containsExactly("a", "b", false);
    }

    @Test
    void aDroppedNameIsInNoListingThatServersMake() {
        Server server = startServer("a");
        create(server, "kept");
        server.dropTable(create(server, "gone"), false, Caller.PRESENT);
        assertThat(server.tableNames()).containsExactly("kept");
        listed.clear();
        assertThat(startServer("b").tableNames()).containsExactly("kept");
        assertThat(listed.stream().flatMap(folder -> store.list(folder, Integer.MAX_VALUE).stream()))
                .noneMatch(object -> object.location().contains("gone"));
    }

    @Test
    void aServerThatHasNotHeardOfADropDoesNotListTheTableAgain() {
        Server server = startServer("a");
        TableState table = create(server, "t");
        Timeline stale = new Timeline(new TableLog(store, table.id()), scheduler);
        stale.fresh();
        server.dropTable(table, false, Caller.PRESENT);
        assertThat(new TableNames(context(), Migrations.NONE, Membership.UNKNOWN)
                        .isNamed(stale.known().state()))
                .isFalse();
        assertThat(server.tableNames()).isEmpty();
    }

    @Test
    void aNameThatACrashLeftUnlistedIsListedWhenItsRequestIsRepeated() {
        Server server = startServer("a");
        new LiveNames(store).remove("t", create(server, "t").id());
        assertThatThrownBy(() -> create(server, "t")).hasMessageContaining("already exists");
        assertThat(server.tableNames()).containsExactly("t");
    }

    @Test
    void aLostCatalogEntryIsNamedAndItsNameIsNotGivenAway() {
        Server old = startServer("a");
        create(old, "first");
        old.dropTable(create(old, "again"), false, Caller.PRESENT);
        create(old, "again");
        servers.remove("a").close();
        Map<String, String> lost =
                Map.of("first", NameEntries.locationOf("first", 0), "again", NameEntries.locationOf("again", 1));
        store.delete(List.copyOf(lost.values()));

        // It is not started, so no visit finds a table by its id.
        try (Server server = new Server(context(), "b", new ImportPolicy(List.of(), List.of()))) {
            lost.forEach((name, entry) -> {
                assertThatThrownBy(() -> server.table(name))
                        .isInstanceOf(DamagedObjectException.class)
                        .hasMessageContaining(entry);
                assertThatThrownBy(() -> create(server, name)).hasMessageContaining(entry);
            });
        }
    }

    @Test
    void theLingeringNameOfADroppedTableIsNoDamage() {
        Server server = startServer("a");
        TableState first = create(server, "t");
        server.dropTable(first, false, Caller.PRESENT);
        server.dropTable(create(server, "t"), false, Caller.PRESENT);
        new LiveNames(store).add("t", first.id());

        assertThat(server.findTable("t")).isEmpty();
        assertThat(create(server, "t").name()).isEqualTo("t");
    }

    @Test
    void aTableIsVisitedThoughItsEntryInTheAgendaIsLostOrYearsAhead() {
        Server old = new Server(context(), "a", new ImportPolicy(List.of(), List.of()));
        TableState lost = create(old, "lost");
        TableState postponed = create(old, "postponed");
        old.close();
        WakeSchedule agenda = new WakeSchedule(store);
        agenda.forget(lost.id());
        agenda.add(new WakeSchedule.Entry(
                scheduler.nowMillis() + Duration.ofDays(700).toMillis(), 1, postponed.id()));

        startServer("b");

        eventually(() ->
                stored(lost).leader().epoch() > 0 && stored(postponed).leader().epoch() > 0);
    }

    private static void eventually(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(2)).until(condition);
    }

    private TableState stored(TableState table) {
        return new Timeline(new TableLog(store, table.id()), scheduler).fresh().state();
    }

    private static TableState create(Server server, String name) {
        return server.createTable(new TableDefinition(
                name, Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()), Retention.DEFAULT));
    }

    private Server startServer(String url) {
        Membership reachable = new Membership() {
            @Override
            public List<String> liveServers() {
                return List.copyOf(servers.keySet());
            }
        };
        Server server = new Server(context(), url, new ImportPolicy(List.of(), List.of()), reachable);
        servers.put(url, server);
        server.start();
        return server;
    }

    private void startWorker() {
        workers.add(new Worker(context(), "worker", 2));
        workers.getLast().start();
    }

    private NodeContext context() {
        Transport direct = (url, message, _) -> Optional.ofNullable(servers.get(url))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(url + " is down"))
                .handle(message);
        ObjectStore watched = new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                listed.add(folder);
                return inner.list(folder, limit);
            }
        };
        return new NodeContext(
                scheduler, watched, new ReadCache(scheduler, 1 << 24), direct, new SimpleMeterRegistry(), CROWDED);
    }
}
