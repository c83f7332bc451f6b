package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two servers and a worker on real threads, which the simulation's one-at-a-time threads cannot stand in for. */
@Tag("slow")
class ServerTest {
    private static final Settings TINY = Settings.DEFAULT.with(Map.of(
            "task_rows",
            "300",
            "segment_rows",
            "1500",
            "small_run_rows",
            "200",
            "checkpoint_slots",
            "10",
            "upkeep_millis",
            "500"));
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Map<String, Server> reachable = new ConcurrentHashMap<>();
    private final Map<Long, String> model = new HashMap<>();
    private final AtomicBoolean loseForwardedReply = new AtomicBoolean();
    private final AtomicBoolean delayNextCommand = new AtomicBoolean();
    private final Queue<Runnable> delayed = new ConcurrentLinkedQueue<>();
    private final Random random = new Random(1);
    private final Server first = startServer("first");
    private final Server second = startServer("second");
    private final Worker worker = new Worker(context(), "worker", 2);

    @BeforeEach
    void createTable() {
        worker.start();
        Schema schema = Schemas.create(
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("postcode", "string", false)),
                List.of("id"));
        first.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
        for (int i = 0; i < 40; i++) {
            write(first, true);
        }
    }

    @AfterEach
    void stop() {
        worker.close();
        reachable.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void aServerThatIsWarmingUpLeavesItsOldTableAlone() {
        worker.close();
        String url = first.table("t").leader().url();
        reachable.values().forEach(Server::close);
        reachable.clear();
        Server restarted = new Server(context(), url, new ImportPolicy(List.of(), List.of()));
        reachable.put(url, restarted);

        restarted.openTables();
        restarted.warmUp();
        scheduler.sleep(Pings.INTERVAL.multipliedBy(3));
        assertThat(restarted.sequences("t")).isFalse();

        restarted.start();
        write(restarted, true);
        assertThat(restarted.sequences("t")).isTrue();
    }

    @Test
    void buildsUnderStragglersAndSurvivesTheSequencer() {
        long before = second.table("t").instant();
        Map<Long, String> modelBefore = new HashMap<>(model);
        second.execute("t", new CreateIndex(new IndexPlanned("a", "by_postcode", List.of("postcode"), null, 2000)));
        second.execute("t", new CreateIndex(new IndexPlanned("b", "by_id", List.of("id"), null, 0)));
        assertThatThrownBy(() -> lookup(first, ReadOptions.LATEST)).hasMessageContaining("by_postcode");

        await().atMost(PATIENCE)
                .until(() -> first.table("t").index("by_postcode").rowsDone() > 0);
        reachable.remove(first.table("t").leader().url()).close();
        Server survivor = reachable.values().iterator().next();
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(10)).until(() -> {
            write(survivor, random.nextBoolean());
            return survivor.table("t").indexes().values().stream().allMatch(Index::ready);
        });

        assertThat(survivor.index("t", "by_postcode").lockTimes().finalMillis()).isPositive();
        assertThat(lookup(survivor, ReadOptions.LATEST.withAt(before))).isEqualTo(modelBefore);
        assertThat(lookup(survivor, ReadOptions.LATEST)).isEqualTo(model);
        assertThat(survivor.reader("t").verify("by_id", null).exact()).isTrue();
    }

    @Test
    void upkeepLeavesOnlyWhatTheTableNames() {
        first.execute("t", new CreateIndex(new IndexPlanned("a", "by_postcode", List.of("postcode"), null, 0)));
        await().atMost(PATIENCE)
                .until(() -> first.table("t").index("by_postcode").ready());
        second.execute("t", new Compact(true));
        second.execute("t", new Clean(0L, true));

        TableState state = first.table("t");
        assertThat(state.files().stored().rows()).isEqualTo(model.size());
        assertThat(store.list(state.paths().root(), Integer.MAX_VALUE).stream().map(ObjectInfo::location))
                // A term notes its ages once it has lasted a few seconds.
                .filteredOn(location -> !location.startsWith(state.paths().ages()))
                .hasSameElementsAs(NamedObjects.of(state).toList());
        assertThat(lookup(startServer("third"), ReadOptions.LATEST)).isEqualTo(model);
    }

    @Test
    void settlingThroughTheIndexFindsEverySupersededRow() {
        first.execute("t", new CreateIndex(new IndexPlanned("b", "by_id", List.of("id"), null, 0)));
        first.execute("t", new CreateIndex(new IndexPlanned("a", "by_postcode", List.of("postcode"), null, 0)));
        await().atMost(PATIENCE)
                .until(() -> first.table("t").indexes().values().stream().allMatch(Index::ready));
        for (int round = 0; round < 10; round++) {
            first.execute("t", new Compact(false));
            write(first, round % 3 > 0, 2);
            write(first, true, 1);
        }
        first.execute("t", new Compact(false));
        assertThat(first.table("t").tail().commits()).isEmpty();
        assertThat(lookup(second, ReadOptions.LATEST)).isEqualTo(model);
    }

    @Test
    void aDroppedTableFreesItsNameAndItsObjects() {
        TableState old = first.table("t");
        second.execute("t", new DropTable());
        assertThat(first.tableNames()).isEmpty();
        first.createTable(new TableDefinition("t", old.schema(), Retention.DEFAULT));
        assertThat(second.table("t").id()).isNotEqualTo(old.id());
        assertThat(store.list(old.paths().uploads(), 1)).isEmpty();
    }

    @Test
    void aServerReturnsToTheDirectoryAfterALateDelete() {
        new ServerDirectory(store).remove("first");
        await().atMost(PATIENCE).until(() -> second.serverUrls().contains("first"));
    }

    @Test
    void aDropWhoseReplyIsLostStillSucceeds() {
        Server follower = follower();
        loseForwardedReply.set(true);
        follower.dropTable(follower.table("t"), false, Caller.PRESENT);
        assertThat(follower.tableNames()).isEmpty();
        assertThat(loseForwardedReply).isFalse();
    }

    @Test
    void cleanupGoesOnWithoutAnIndexThatIsDroppedMeanwhile() {
        long index =
                first.execute("t", new CreateIndex(new IndexPlanned("a", "by_postcode", List.of("postcode"), null, 0)));
        await().atMost(PATIENCE)
                .until(() -> first.table("t").index("by_postcode").ready());
        first.execute("t", new Compact(true));
        worker.close();
        Server leader = first.table("t").leader().url().equals("first") ? first : second;
        await().atMost(PATIENCE).until(() -> leader.board().workers().isEmpty());

        CompletableFuture<Long> clean = scheduler.fork(() -> first.execute("t", new Clean(0L, true)));
        await().atMost(PATIENCE).until(() -> first.table("t").horizon() > index);
        first.execute("t", new DropIndex(index));
        try (Worker replacement = new Worker(context(), "replacement", 2)) {
            replacement.start();
            assertThat(scheduler.await(clean)).isGreaterThan(index);
        }
    }

    @Test
    void aLateCreateDoesNotUndoADrop() {
        first.execute("t", new DropIndex(executeTwice(slowBuild("a"))));
        assertThat(deliverLateCopy().indexes()).isEmpty();
    }

    @Test
    void aLateCopyOfARefusedCreateStaysRefused() {
        long other = first.execute("t", slowBuild("a"));
        assertThatThrownBy(() -> executeTwice(slowBuild("b"))).hasFieldOrPropertyWithValue("code", ErrorCode.EXISTS);
        first.execute("t", new DropIndex(other));
        assertThat(deliverLateCopy().indexes()).isEmpty();
    }

    @Test
    void aLateLimitDoesNotOverrideALaterOne() {
        long index = first.execute("t", slowBuild("a"));
        executeTwice(new LimitIndex(index, 2));
        first.execute("t", new LimitIndex(index, 3));
        assertThat(deliverLateCopy().index(index).maxRowsPerSecond()).isEqualTo(3);
    }

    @Test
    void aLatePropertyDoesNotOverrideALaterOne() {
        executeTwice(setProperty("owner", "old"));
        first.execute("t", setProperty("owner", "new"));
        assertThat(deliverLateCopy().header().properties()).containsEntry("owner", "new");
    }

    @Test
    void aLateCleanSparesLaterInstants() {
        executeTwice(new Clean(0L, false));
        write(first, true);
        long later = first.table("t").instant();
        write(first, true);
        assertThat(deliverLateCopy().horizon()).isLessThanOrEqualTo(later);
    }

    @Test
    void aServerThatStallsWithACreateDoesNotUndoADrop() {
        TableState atArrival = first.table("t");
        second.execute("t", new DropIndex(second.execute("t", slowBuild("repeat"))));
        assertOutOfDate(atArrival, slowBuild("late"));
        second.execute("t", new Clean(0L, false));
        assertOutOfDate(atArrival, slowBuild("late"));
        assertThat(first.table("t").indexes()).isEmpty();
    }

    @Test
    void aServerThatStallsOverridesNoLaterSettingAndExpiresNoLaterInstant() {
        long index = first.execute("t", slowBuild("a"));
        TableState atArrival = first.table("t");
        second.execute("t", new LimitIndex(index, 3));
        second.execute("t", setProperty("owner", "new"));
        write(second, true);
        assertOutOfDate(atArrival, new LimitIndex(index, 2));
        assertOutOfDate(atArrival, setProperty("owner", "old"));
        first.execute(atArrival, new Clean(0L, false));
        assertThat(first.table("t").horizon()).isLessThanOrEqualTo(atArrival.instant());
    }

    @Test
    void aRepeatDoesNotUndoTheReturnToAnEarlierSetting() {
        long index = first.execute("t", slowBuild("a"));
        TableState atArrival = first.table("t");
        second.execute("t", new LimitIndex(index, 7));
        second.execute("t", setProperty("owner", "wrong"));
        second.execute("t", new LimitIndex(index, atArrival.index(index).maxRowsPerSecond()));
        second.execute("t", new AlterTable(new TableAltered(null, Map.of(), List.of("owner"))));
        for (int later = 0; later < 40; later++) {
            second.execute("t", setProperty("team", "t" + later));
        }

        assertOutOfDate(atArrival, new LimitIndex(index, 7));
        assertOutOfDate(atArrival, setProperty("owner", "wrong"));
        second.execute("t", new Clean(0L, false));
        assertOutOfDate(atArrival, new LimitIndex(index, 7));
    }

    @Test
    void aSettingFromBeforeARequestDoesNotStopItsRepeat() {
        long index = first.execute("t", slowBuild("a"));
        second.execute("t", new LimitIndex(index, 2));
        TableState atArrival = first.table("t");
        second.execute("t", setProperty("team", "parcels"));

        first.execute(atArrival, new LimitIndex(index, 7));

        assertThat(first.table("t").index(index).maxRowsPerSecond()).isEqualTo(7);
    }

    @Test
    void aServerThatStallsStillMakesAChangeThatNothingOvertook() {
        TableState atArrival = first.table("t");
        second.execute("t", setProperty("owner", "new"));
        first.execute(atArrival, slowBuild("a"));
        first.execute(atArrival, setProperty("team", "parcels"));
        assertThat(first.table("t").indexes()).hasSize(1);
        assertThat(first.table("t").header().properties())
                .containsOnlyKeys(
                        "owner",
                        "team",
                        HeaderNote.IDS_DERIVED_FROM.name(),
                        HeaderNote.EXPECTED_COLUMNS.name(),
                        "tidemark.guessed-columns");
    }

    @Test
    void aServerThatStallsWithANewTableDoesNotUndoADrop() {
        TableDefinition table = new TableDefinition("u", first.table("t").schema(), Retention.DEFAULT);
        FreeName atArrival = first.vacancy("u", Caller.PRESENT);
        second.dropTable(second.createTable(table), false, Caller.PRESENT);
        assertThatThrownBy(() -> first.createTable(atArrival, table))
                .hasFieldOrPropertyWithValue("code", ErrorCode.EXISTS);
        assertThat(first.tableNames()).containsExactly("t");
    }

    @Test
    void aHandOverIsInTheLogSoThatNobodyWaitsForSilence() {
        Server successor = follower();
        Server leaving = successor.equals(first) ? second : first;
        successor.handOver();
        leaving.handOver();
        assertThat(successor.table("t").leader().url()).isEmpty();

        startServer("third");
        write(leaving, true);
        assertThat(successor.table("t").leader().url()).isEqualTo("third");
    }

    private void assertOutOfDate(TableState atArrival, Command command) {
        assertThatThrownBy(() -> first.execute(atArrival, command)).hasMessageContaining("out of date");
    }

    private static AlterTable setProperty(String key, String value) {
        return new AlterTable(new TableAltered(null, Map.of(key, value), List.of()));
    }

    private Server follower() {
        return first.table("t").leader().url().equals("first") ? second : first;
    }

    /** The first copy stays in the network until {@link #deliverLateCopy}, and a second one gets through. */
    private long executeTwice(Command command) {
        delayNextCommand.set(true);
        return follower().execute("t", command);
    }

    private TableState deliverLateCopy() {
        delayed.remove().run();
        return first.table("t");
    }

    private static CreateIndex slowBuild(String requestId) {
        return new CreateIndex(new IndexPlanned(requestId, "slow", List.of("postcode"), null, 1));
    }

    private void write(Server server, boolean aware) {
        write(server, aware, 100);
    }

    private void write(Server server, boolean aware, int count) {
        TableSpec spec = server.table("t").spec();
        List<Object[]> rows = Stream.generate(() -> new Object[] {random.nextLong(3000), "P" + random.nextInt(50)})
                .limit(count)
                .toList();
        TableSpec seen = aware ? spec : new TableSpec(spec.id(), spec.instant(), spec.schema(), List.of());
        String part = new PartWriter(store, scheduler).write(seen, PartKind.ROWS, rows.iterator());
        server.execute("t", new Commit(scheduler.uniqueName(), List.of(part), List.of(), true));
        rows.forEach(row -> model.put((Long) row[0], (String) row[1]));
    }

    private static Map<Long, String> lookup(Server server, ReadOptions options) {
        Map<Long, String> rows = new HashMap<>();
        try (Answer answer = server.reader("t")
                .lookup("by_postcode", columns -> new Condition.Prefix(new Object[] {"P"}), options)) {
            answer.forEachRemaining(
                    row -> assertThat(rows.put((Long) row[0], (String) row[1])).isNull());
            assertThat(answer.stats().indexReads()).isPositive();
        }
        return rows;
    }

    private Server startServer(String url) {
        Server server = new Server(context(), url, new ImportPolicy(List.of(), List.of()));
        reachable.put(url, server);
        server.start();
        return server;
    }

    private NodeContext context() {
        Transport direct = (url, message, timeout) -> Optional.ofNullable(reachable.get(url))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(url + " is down"))
                .handle(message);
        Transport lossy = (url, message, timeout) -> {
            boolean command = Smile.read(message, Message.class) instanceof Message.Forward;
            if (command && delayNextCommand.getAndSet(false)) {
                delayed.add(() -> direct.call(url, message, timeout));
                throw ErrorCode.UNAVAILABLE.error("No reply in time");
            }
            byte[] reply = direct.call(url, message, timeout);
            if (command && loseForwardedReply.getAndSet(false)) {
                throw ErrorCode.UNAVAILABLE.error("The reply was lost");
            }
            return reply;
        };
        return new NodeContext(
                scheduler, store, new ReadCache(scheduler, 1 << 24), lossy, new SimpleMeterRegistry(), TINY);
    }
}
