package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.FreeName;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.ModelSources;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget of an idle table, on two servers. All tables follow one source, which counts the looks. */
class IdleTablesTest {
    private static final Schema PLAIN = Story.schema(List.of(), "id string", "leg long");
    private static final Duration CYCLE = Duration.ofSeconds(30);
    private static final Duration LONGEST_LAG = Duration.ofSeconds(35);
    private static final int TABLES = 40;
    private static final int BUSY_TABLES = 200;

    private final World world = new World(1, null);
    private final Faults faults = new Faults(world);
    private final SimulatedProcess user = new SimulatedProcess(world, faults, "user");
    private final ObjectStore objects = new MemoryStore();
    private final CountingStore store = new CountingStore(new ForwardingStore(objects) {
        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            if (storeIsAway) {
                throw ErrorCode.UNAVAILABLE.error("Away");
            }
            return request.get();
        }
    });
    private final ModelSource source = new ModelSource(PLAIN, objects, world::nanos);
    private final SourceWriter writer = new SourceWriter(source, world, () -> List.<Object[]>of(Story.row("a", 1L)));
    private final Map<String, Server> servers = new TreeMap<>();
    private final Map<String, SimulatedProcess> processes = new TreeMap<>();
    private final List<String> ids = new ArrayList<>();
    private Settings settings = Settings.DEFAULT.with(Map.of("open_tables", "1"));
    private Consumer<SourceName> catalog = _ -> {};
    private final Set<SourceName> recalled = new HashSet<>();
    private int looksAtTheSound;
    private int pings;
    private boolean storeIsAway;

    @Test
    void aRestingTableIsReadWithALagWhileTheStoreIsAway() {
        settings = Settings.DEFAULT.with(Map.of("open_tables", "8"));
        tell(() -> {
            follow(12);
            user.sleep(CYCLE.multipliedBy(3));
            TableState table = states().stream()
                    .filter(state -> state.leader().resting())
                    .findFirst()
                    .orElseThrow();
            user.await(process("a").launch(() -> {
                for (int read = 0; read < 80; read++) {
                    storeIsAway = read >= 60;
                    assertThat(server("a")
                                    .reader(table.name())
                                    .source()
                                    .within(Duration.ofMinutes(1))
                                    .id())
                            .isEqualTo(table.id());
                    process("a").sleep(Duration.ofMillis(250));
                }
            }));
        });
    }

    @Test
    void aRestingTableCostsOneLookInACycleAndNothingElse() {
        tell(() -> {
            user.sleep(CYCLE.multipliedBy(4));
            long requestsOfNoTable = growthInFourCycles(this::storeRequests);
            int threadsOfNoTable = threads();
            followAndRest();

            assertThat(growthInFourCycles(source::looks)).isBetween(4L * TABLES - 1, 4L * TABLES + 1);
            assertThat(growthInFourCycles(() -> pings)).isZero();
            assertThat(growthInFourCycles(this::storeRequests)).isLessThan(requestsOfNoTable + TABLES / 2);
            assertThat(threads()).isLessThan(threadsOfNoTable + TABLES / 4);
            assertThat(servers.values()).allMatch(server -> server.knownTables().isEmpty());
        });
    }

    @Test
    void idleTablesThatStayOpenHaveNoThreadsAndShareTheirPings() {
        settings = Settings.DEFAULT.with(Map.of("open_tables", "1000"));
        tell(() -> {
            int threadsOfNoTable = threads();
            follow(TABLES);
            user.sleep(CYCLE.multipliedBy(5));

            assertThat(states()).noneMatch(state -> state.leader().asleep());
            assertThat(growthInFourCycles(source::looks)).isBetween(3L * TABLES, 4L * TABLES);
            assertThat(growthInFourCycles(() -> pings)).isBetween(1L, 2 * 5 * 4 * CYCLE.toSeconds());
            assertThat(threads()).isLessThan(threadsOfNoTable + TABLES / 4);
        });
    }

    @Test
    void aCommitWakesRestingTablesAlsoWhenTheirHomeHasDied() {
        tell(() -> {
            followAndRest();
            kill("a");
            assertThat(growthInFourCycles(source::looks)).isLessThan(5L * TABLES);
            assertThat(server("b").knownTables()).isEmpty();

            writer.appendForNow();
            user.sleep(LONGEST_LAG);

            assertThat(states()).allMatch(state -> state.files().live().files() == 2);
        });
    }

    @Test
    void aReadOfARestingTableIsFreshAndWakesItOnlyForACommit() {
        tell(() -> {
            followAndRest();
            assertThat(rowsOfTheFirst()).isOne();
            assertThat(states()).allMatch(state -> state.leader().resting());

            Runnable rollBack = writer.appendForNow();
            assertThat(rowsOfTheFirst()).isEqualTo(2);
            rollBack.run();
            assertThat(rowsOfTheFirst()).isOne();
        });
    }

    @Test
    void aCommitJustBeforeATableRestsIsRead() {
        IdleTablesTest rehearsal = new IdleTablesTest();
        rehearsal.tell(() -> rehearsal.followOneUntil(rehearsal::firstRests));
        long looksUntilRest = rehearsal.source.looks();

        for (long looks : List.of(looksUntilRest - 1, looksUntilRest)) {
            IdleTablesTest replay = new IdleTablesTest();
            replay.tell(() -> {
                // It reads the log as the rehearsal did, or the two would throw different dice.
                replay.followOneUntil(() -> replay.firstRests() || replay.source.looks() >= looks);
                assertThat(replay.firstRests()).isFalse();
                replay.writer.appendForNow();
                replay.user.sleep(Duration.ofSeconds(2));

                assertThat(replay.rowsOfTheFirst()).isEqualTo(2);
            });
        }
    }

    @Test
    void aTableThatCommitsEachMinuteIsFollowedWithinFiveSeconds() {
        tell(() -> {
            follow(1);
            for (int files = 2; files < 12; files++) {
                user.sleep(Duration.ofSeconds(55));
                writer.appendForNow();
                user.sleep(Duration.ofSeconds(5));
                if (files > 3) {
                    assertThat(states().getFirst().files().live().files()).isEqualTo(files);
                }
            }
        });
    }

    @Test
    void aFailingCatalogIsAskedLessAndSomeTableSaysSo() {
        tell(() -> {
            followAndRest();
            source.setAway(true);

            assertThat(growthInFourCycles(source::looks)).isLessThan(3L * TABLES);
            assertThat(states())
                    .filteredOn(
                            state -> Objects.requireNonNull(state.following()).problem() != null)
                    .hasSizeBetween(1, 6);

            source.setAway(false);
            writer.appendForNow();
            user.sleep(CYCLE.multipliedBy(6));
            assertThat(states()).allMatch(state -> state.files().live().files() == 2);
        });
    }

    @Test
    void aRestingTablesHomeIsToldTheVersionOfItsSource() {
        tell(() -> {
            followAndRest();

            assertThat(recalled).hasSize(TABLES);
        });
    }

    @Test
    void openTablesAreCountedAndNoneIsAddedWhileTheirAccountIsFull() {
        settings = Settings.DEFAULT.with(Map.of("open_tables", "1000"));
        tell(() -> {
            kill("b");
            Heap heap = process("a").heap();
            follow(2);
            user.sleep(CYCLE);
            long twoTables = heap.heldOf(HeapAccount.OPEN_TABLES);
            List<ColumnDefinition> wide = IntStream.range(0, 2000)
                    .mapToObj(i -> new ColumnDefinition("c" + i, "long", false))
                    .toList();
            Runnable makeWide = () -> user.await(process("a")
                    .fork(() -> server("a")
                            .createTable(
                                    new TableDefinition("wide", Schemas.create(wide, List.of()), Retention.DEFAULT))));

            try (Heap.Claim others = heap.claim(HeapAccount.OPEN_TABLES)) {
                others.set(heap.sizeOf(HeapAccount.OPEN_TABLES));
                assertThatThrownBy(makeWide::run).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
                assertThat(rowsOfTheFirst()).isOne();
                user.sleep(CYCLE.multipliedBy(3));
                assertThat(states()).allMatch(state -> state.leader().resting());
                assertThatThrownBy(this::rowsOfTheFirst).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            }
            assertThat(heap.heldOf(HeapAccount.OPEN_TABLES)).isZero();

            makeWide.run();
            user.sleep(CYCLE);
            assertThat(heap.heldOf(HeapAccount.OPEN_TABLES)).isGreaterThan(twoTables + 100L * wide.size() / 2);
            assertThat(rowsOfTheFirst()).isOne();
        });
    }

    @Test
    void sourcesThatAreGoneCostTheOthersNoLook() {
        tell(() -> {
            followAndRest();
            SourceName sound = sourceOf(TABLES / 2);
            catalog = name -> {
                if (!name.equals(sound)) {
                    throw ErrorCode.NOT_FOUND.error("Dropped");
                }
                looksAtTheSound++;
            };

            assertThat(growthInFourCycles(() -> looksAtTheSound)).isEqualTo(4);
        });
    }

    @Test
    void busyTablesHaveNoThreadsOfTheirOwnWhileTheirCatalogIsSilent() {
        settings = Settings.DEFAULT.with(Map.of("open_tables", "1000"));
        tell(() -> {
            kill("b");
            followBusy(BUSY_TABLES);
            source.blind(process("a"), CYCLE.multipliedBy(2));
            int most = 0;
            for (int second = 0; second < 2 * CYCLE.toSeconds(); second++) {
                user.sleep(Duration.ofSeconds(1));
                most = Math.max(most, threads());
            }
            assertThat(most).isLessThan(BUSY_TABLES);

            writer.appendForNow();
            user.sleep(CYCLE);
            assertThat(states()).allMatch(state -> state.files().live().files() == 4);
        });
    }

    @Test
    void aCatalogThatThrottlesIsAskedLessAndEveryTableGoesOn() {
        settings = Settings.DEFAULT.with(Map.of("open_tables", "1000"));
        tell(() -> {
            followBusy(TABLES);
            int[] requests = new int[2];
            long[] second = new long[1];
            catalog = _ -> {
                long now = user.nowMillis() / 1000;
                requests[0] = now == second[0] ? requests[0] + 1 : 1;
                second[0] = now;
                if (requests[0] > TABLES / 2) {
                    requests[1]++;
                    throw ErrorCode.UNAVAILABLE.error("Slow down");
                }
            };
            long before = source.looks();
            for (int commit = 0; commit < 6; commit++) {
                writer.appendForNow();
                user.sleep(Duration.ofSeconds(10));
            }
            assertThat(requests[1]).isLessThan((int) (source.looks() - before) / 5);

            user.sleep(CYCLE);
            assertThat(states()).allMatch(state -> state.files().live().files() == 9);
        });
    }

    @Test
    void aTableThatNeverGotItsNameFollowsNothingAndIsClosed() {
        settings = Settings.DEFAULT;
        tell(() -> {
            process("a").launch(() -> create("t"));
            while (source.looks() == 0) {
                user.sleep(Duration.ofMillis(1));
            }
            kill("a");
            user.sleep(CYCLE);

            assertThat(states().getFirst().leader().resting()).isTrue();
            assertThat(growthInFourCycles(source::looks)).isZero();
            assertThat(states().getFirst().files().live().files()).isZero();
        });
    }

    private void tell(Runnable script) {
        writer.appendForNow();
        world.runUntil(user.launch(() -> {
            List.of("a", "b").forEach(this::startServer);
            Worker worker = new Worker(contextOf("worker"), "worker", 2);
            process("worker").launch(worker::start);
            user.sleep(CYCLE);
            script.run();
        }));
    }

    private void followAndRest() {
        follow(TABLES);
        user.sleep(CYCLE.multipliedBy(3));
        assertThat(states()).allMatch(state -> state.leader().resting());
    }

    private void followBusy(int tables) {
        follow(tables);
        for (int commit = 0; commit < 2; commit++) {
            writer.appendForNow();
            user.sleep(CYCLE);
        }
        assertThat(states()).noneMatch(state -> state.leader().asleep());
    }

    private static SourceName sourceOf(int table) {
        return new SourceName(ModelSource.NAME.catalog(), "db.t" + table);
    }

    private void followOneUntil(BooleanSupplier condition) {
        follow(1);
        long startNanos = user.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(user.since(startNanos)).isLessThan(CYCLE.multipliedBy(3));
            user.sleep(Duration.ofMillis(1));
        }
    }

    private boolean firstRests() {
        return states().getFirst().leader().resting();
    }

    private void follow(int tables) {
        IntStream.range(0, tables).forEach(i -> user.await(process("a").launch(() -> create("t" + i))));
    }

    private void create(String name) {
        FreeName vacancy = server("a").vacancy(name, Caller.PRESENT);
        ids.add(vacancy.newId());
        server("a")
                .createTable(
                        vacancy,
                        new TableHeader(ids.getLast(), name, PLAIN, Retention.DEFAULT, false),
                        List.of(new FollowCommand.BeginFollowing(sourceOf(ids.size() - 1), ModelSource.UUID)));
    }

    private int rowsOfTheFirst() {
        return user.await(process("a").fork(() -> {
            server("a").source("t0").catchUp();
            return Reply.drain(server("a").reader("t0").scan(ReadOptions.LATEST), () -> {})
                    .rows()
                    .size();
        }));
    }

    private List<TableState> states() {
        return ids.stream()
                .map(id -> new Timeline(new TableLog(objects, id), user).fresh().state())
                .toList();
    }

    private long growthInFourCycles(LongSupplier count) {
        long before = count.getAsLong();
        user.sleep(CYCLE.multipliedBy(4));
        return count.getAsLong() - before;
    }

    private long storeRequests() {
        return store.counts().values().stream()
                .mapToLong(CountingStore.Count::requests)
                .sum();
    }

    private int threads() {
        return servers.keySet().stream().mapToInt(url -> process(url).threads()).sum();
    }

    private void kill(String url) {
        process(url).kill();
        servers.remove(url);
    }

    private void startServer(String url) {
        servers.put(url, new Server(contextOf(url), url, new ImportPolicy(List.of(), List.of()), new Membership() {
            @Override
            public List<String> liveServers() {
                return List.copyOf(servers.keySet());
            }
        }));
        process(url).launch(server(url)::start);
    }

    private NodeContext contextOf(String name) {
        SimulatedProcess process = new SimulatedProcess(world, faults, name);
        processes.put(name, process);
        Transport transport = (url, message, timeout) -> {
            Message sent = Smile.read(message, Message.class);
            pings += sent instanceof Message.Ping || sent instanceof Message.PingAll ? 1 : 0;
            CompletableFuture<byte[]> reply =
                    process(url).fork(() -> server(url).handle(message));
            if (!process.awaitDone(reply, timeout)) {
                throw ErrorCode.UNAVAILABLE.error(url + " is down");
            }
            return process.await(reply);
        };
        return new NodeContext(
                        process,
                        store,
                        new ReadCache(process, Long.MAX_VALUE),
                        transport,
                        new CompositeMeterRegistry(),
                        settings)
                .following(sourcesOf(process));
    }

    private Sources sourcesOf(SimulatedProcess process) {
        ModelSources model = new ModelSources(source, process, world.dice());
        return new Sources() {
            @Override
            public SourceHead look(SourceName name) {
                catalog.accept(name);
                return model.look(name);
            }

            @Override
            public Optional<String> versionWith(SourceName name, String mark) {
                return Optional.of(name.table() + mark);
            }

            @Override
            public void recall(SourceName name, String mark, String version) {
                assertThat(version).isEqualTo(name.table() + mark);
                recalled.add(name);
            }

            @Override
            public SourceReader reader(String layout, ObjectStore from, Scheduler threads, ReadCache cache) {
                return model.reader(layout, from, threads, cache);
            }
        };
    }

    private Server server(String url) {
        return Objects.requireNonNull(servers.get(url));
    }

    private SimulatedProcess process(String name) {
        return Objects.requireNonNull(processes.get(name));
    }
}
