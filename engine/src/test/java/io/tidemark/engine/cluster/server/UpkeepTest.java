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
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.engine.settling.Settling;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.verify.TakeSurvey;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What settling, compaction and cleanup read, and what of their work outlasts a sequencer. */
@Tag("slow")
class UpkeepTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int ROWS_PER_COMMIT = 100;
    private static final String IMPORTED = "s3://lake/imported.parquet";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Map<String, Server> reachable = new ConcurrentHashMap<>();
    private final List<Worker> workers = new ArrayList<>();
    private final Queue<String> reads = new ConcurrentLinkedQueue<>();
    private final Queue<Slice> readStarts = new ConcurrentLinkedQueue<>();
    private final Map<String, CompletableFuture<?>> heldBack = new ConcurrentHashMap<>();
    private final Map<Long, Long> model = new HashMap<>();
    private final AtomicInteger surveys = new AtomicInteger();
    private volatile CompletableFuture<Boolean> surveysMayBegin = CompletableFuture.completedFuture(true);
    private final Random random = new Random(1);
    private volatile CompletableFuture<Boolean> reportsMayPass = CompletableFuture.completedFuture(true);
    /** Each file is a task of its own, and no round begins by itself. */
    private Settings settings = Settings.DEFAULT.with(Map.of("task_rows", "50", "upkeep_millis", "100000000"));

    @AfterEach
    void stop() {
        workers.forEach(Worker::close);
        reachable.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void manyWorkersReadEachObjectOfACommitOnce() {
        // Otherwise a small round begins by itself, and the next one has to read the keys of its files.
        settings = settings.with(Map.of("settle_rows_per_key", "1"));
        Server server = startWithCommits(40, Retention.DEFAULT);
        startWorkers(4);

        server.execute("t", new Compact(false));

        String uploads = server.table("t").paths().uploads();
        assertThat(reads.stream().filter(location -> location.startsWith(uploads)))
                .hasSize(2 * 40)
                .doesNotHaveDuplicates();
        assertThat(scan(server)).isEqualTo(model);
    }

    @Test
    void theFirstMergeOfCommitsRunsReadsNoneOfThemAgain() {
        Server server = startWithTwoIndexes();

        for (int i = 0; i < 7; i++) {
            write(server);
        }
        await().atMost(PATIENCE)
                .until(() -> server.table("t").indexes().values().stream()
                        .allMatch(index -> index.coverage().runs().size() == 1));

        assertThat(reads).noneMatch(location -> location.endsWith(".part"));
        model.forEach((id, version) -> {
            try (Answer answer =
                    server.reader("t").lookup("version", _ -> Condition.equalTo(version), ReadOptions.LATEST)) {
                assertThat(answer.next()).containsExactly(id, version);
                assertThat(answer.stats().filesScanned()).isZero();
            }
        });
    }

    @Test
    void mergesInALongQueueKeepNoEntriesInTheServersMemory() {
        Server server = startWithTwoIndexes();
        reportsMayPass = new CompletableFuture<>();
        // An index has only a few merges under way, so it takes other tables' tasks to make the queue long.
        for (int i = 0; i < 16; i++) {
            var _ = server.board().submit(new ListUnnamed("other/", 0, new long[0]), new TaskGroup(Lane.QUICK));
        }
        while (server.board().queued(Lane.QUICK) + server.board().running(Lane.QUICK) < 16 + 4) {
            write(server);
            scheduler.sleep(Duration.ofMillis(20));
        }
        reads.clear();

        reportsMayPass.complete(true);

        await().atMost(PATIENCE).until(() -> server.table("t").pins().isEmpty());
        // Settling reads each part once.
        assertThat(reads.stream().filter(location -> location.endsWith(".part")).count())
                .isGreaterThan(server.table("t").files().nextId());
    }

    @Test
    void mergesDoNotPileUpWhileThereIsNoWorker() {
        Server server = startWithTwoIndexes();
        workers.forEach(Worker::close);
        await().atMost(PATIENCE).until(() -> server.board().slots() == 0);
        for (int i = 0; i < 16; i++) {
            write(server);
        }
        await().during(Duration.ofSeconds(1))
                .atMost(Duration.ofSeconds(10))
                .until(() -> server.table("t").pins().isEmpty());

        startWorkers(1);

        await().atMost(PATIENCE)
                .until(() -> server.table("t").index("id").coverage().runs().size() == 1);
    }

    @Test
    void aFollowerGetsNewCommitsHashesFromTheSequencerOrElseFromTheStore() {
        Server first = startWithCommits(1, Retention.DEFAULT);
        Server second = startServer("second");
        Slice keys = keysOf(first, first.table("t").tail().commits().lastKey());
        assertThat(scan(second)).isEqualTo(model);
        assertThat(readStarts).doesNotContain(keys.slice(0, 0));

        keys = keysOf(first, write(first));
        reachable.remove("first").close();
        assertThat(scan(second)).isEqualTo(model);
        assertThat(readStarts).contains(keys.slice(0, 0));
    }

    private static Slice keysOf(Server server, long instant) {
        return server.table("t")
                .tail()
                .commits()
                .get(instant)
                .parts()
                .getFirst()
                .slice();
    }

    @Test
    void settlingThroughTheKeyIndexReadsNoDataFileAndACountOnlyThoseInDoubt() {
        Server server = startWithTwoIndexes();
        for (int i = 0; i < 20; i++) {
            long instant = write(server);
            reads.clear();
            server.execute("t", new Settle(instant, false));
            assertThat(reads).noneMatch(location -> location.endsWith(".parquet"));
        }
        assertThat(server.table("t").tail().commits()).isEmpty();
        assertThat(countAll(server).count()).isEqualTo(model.size());

        server.execute("t", new Compact(false));
        assertThat(server.table("t").tail().log().runs()).isEmpty();
        Count folded = countAll(server);
        assertThat(folded.count()).isEqualTo(model.size());
        assertThat(folded.stats().dataReads()).isZero();
    }

    @Test
    void aCommitThatWantsItsKeysUnwrittenPassesCommitsOfOtherKeys() {
        Server server = startWithCommits(1, Retention.DEFAULT);
        long read = server.table("t").instant();
        delete(server, -1);
        CatalogFiles terms = new CatalogFiles(server.table("t").id(), List.of(), null, SnapshotTerms.NONE, 0, read);
        LongConsumer insert = id -> {
            String part = new PartWriter(store, scheduler)
                    .write(
                            server.table("t").spec(),
                            PartKind.ROWS,
                            List.<Object[]>of(new Object[] {id, 0L}).iterator());
            server.execute("t", new Commit(scheduler.uniqueName(), List.of(part), List.of(), true, terms));
        };
        assertThatThrownBy(() -> insert.accept(-1)).hasMessageContaining("came first");
        insert.accept(-2);
        assertThatThrownBy(() -> insert.accept(-2)).hasMessageContaining("came first");
    }

    @Test
    void aLargeCountHasTheTailSettledInPlaceOfFetchingKeys() {
        Server server = startWithTwoIndexes();
        for (int i = 0; i < 4; i++) {
            server.execute("t", new Settle(write(server), false));
        }
        server.execute("t", new Compact(false));
        // With it, workers would probe for the tail's keys.
        server.execute("t", new DropIndex(server.table("t").index("id").id()));
        write(server, List.<Object[]>of(new Object[] {-1L, 0L}));

        Count count = countAll(server);

        assertThat(count.count()).isEqualTo(model.size());
        assertThat(count.stats().dataReads()).isZero();
    }

    @Test
    void aLargeCountReadsOnlyTheKeysOfRowsThatTheTailMayHaveSuperseded() {
        settings = settings.with(Map.of("settle_millis", "100000000", "file_rows", "400"));
        Server server = startWithTwoIndexes();
        for (long first = 0; first < 8000; first += 400) {
            write(
                    server,
                    LongStream.range(first, first + 400)
                            .mapToObj(id -> new Object[] {id, id})
                            .toList());
        }
        server.execute("t", new Compact(false));
        await().atMost(PATIENCE)
                .until(() -> server.table("t").pins().isEmpty()
                        && server.table("t").index("id").coverage().runs().size() <= 7);
        long before = server.table("t").instant();
        write(server, List.of(new Object[] {5L, 0L}, new Object[] {4005L, 0L}, new Object[] {-1L, 0L}));

        Count count = countAll(server);

        assertThat(count.count()).isEqualTo(8001);
        assertThat(count.stats().dataReads()).isBetween(2L, 4L);
        assertThat(server.table("t").tail().log().through()).isLessThanOrEqualTo(before);

        write(server, List.<Object[]>of(new Object[] {2005L, 0L}));
        assertThat(countAll(server).count()).isEqualTo(8001);
        workers.forEach(Worker::close);
        write(server, List.<Object[]>of(new Object[] {6005L, 0L}));
        assertThat(countAll(server).count()).isEqualTo(8001);
    }

    @Test
    void aCountFindsTheSupersededRowAmongAHotKeysManyVersions() {
        settings = settings.with(Map.of("settle_millis", "100000000"));
        Server server = startWithTwoIndexes();
        // The last of each commit's hundred versions is the live one.
        for (int commit = 0; commit < 7; commit++) {
            write(
                    server,
                    LongStream.range(0, 1000)
                            .mapToObj(row -> new Object[] {row % 10 == 0 ? 0 : random.nextLong(3000), row})
                            .toList());
        }
        settleAll(server);
        long settled = server.table("t").tail().log().through();

        for (long version = 0; version < 2; version++) {
            write(server, List.<Object[]>of(new Object[] {0L, version}));
            assertThat(countAll(server).count()).isEqualTo(model.size());
        }
        assertThat(server.table("t").tail().log().through()).isEqualTo(settled);
    }

    @Test
    void aHotKeysOldVersionsAreNotLoggedAgainInEveryRound() {
        Server server = startWithTwoIndexes();
        int rounds = 30;
        for (int i = 0; i < rounds; i++) {
            server.execute(
                    "t",
                    new Settle(
                            write(server, List.of(new Object[] {-1L, 1L}, new Object[] {-1L, random.nextLong()})),
                            false));
        }
        long lastInstant = write(server, List.<Object[]>of(new Object[] {-1L, 2L}));
        Set<Long> earlier = server.table("t").tail().log().runs().keySet();
        server.execute("t", new Settle(lastInstant, false));

        assertThat(server.table("t")
                        .tail()
                        .log()
                        .runs()
                        .tailMap(Collections.max(earlier), false)
                        .values())
                .singleElement()
                .satisfies(run -> assertThat(run.deletes()).isEqualTo(1));
        assertThat(scan(server)).isEqualTo(model);
    }

    @Test
    void aLargeKeyedTableHasAKeyIndexUntilItsOwnerMakesOne() {
        settings = settings.with(Map.of("key_index_rows", "300", "upkeep_millis", "200", "settle_millis", "100"));
        Server server = startWithCommits(4, Retention.DEFAULT);
        startWorkers(1);
        settleAll(server);
        write(server);
        await().atMost(PATIENCE)
                .until(() -> server.table("t")
                        .findIndex(KeyIndexing.NAME)
                        .filter(Index::ready)
                        .isPresent());
        await().atMost(PATIENCE).until(() -> server.table("t").tail().commits().isEmpty());

        server.execute("t", new CreateIndex(new IndexPlanned("own", "id", List.of("id"), null, 0)));

        await().atMost(PATIENCE)
                .until(() -> server.table("t").findIndex(KeyIndexing.NAME).isEmpty());
        assertThat(server.table("t").index("id").ready()).isTrue();
        assertThat(scan(server)).isEqualTo(model);
    }

    @Test
    void aTailThatOutgrowsItsMemoryIsReadFromTheStoreUntilAWorkerComes() {
        settings = settings.with(Map.of("tail_heap_keys", String.valueOf(3 * ROWS_PER_COMMIT)));
        Server server = startWithCommits(4, Retention.DEFAULT);
        assertThat(scan(server)).isEqualTo(model);

        startWorkers(1);

        await().atMost(PATIENCE).until(() -> {
            assertThat(scan(server)).isEqualTo(model);
            return server.table("t").tail().keyCount() <= 3 * ROWS_PER_COMMIT;
        });
    }

    @Test
    void aLargeTableIsSettledAndThenVerifiedOnTheWorkers() {
        settings = settings.with(Map.of("settle_millis", "100000000"));
        Server server = startWithCommits(10, Retention.DEFAULT);
        startWorkers(1);
        server.execute("t", new CreateIndex(new IndexPlanned("plan", "by_version", List.of("version"), null, 0)));
        await().atMost(PATIENCE)
                .until(() -> server.table("t").index("by_version").ready());
        write(server);

        Verification verified = server.reader("t").verify("by_version", null);

        assertThat(verified.rows()).isEqualTo(model.size());
        assertThat(surveys).hasPositiveValue();
        assertThat(server.table("t").tail().commits()).isEmpty();
    }

    @Test
    void workersCountAnImportsDuplicatesFromItsRows() {
        Server server = beginCountingDuplicates();

        surveysMayBegin.complete(true);

        await().atMost(PATIENCE).until(() -> server.table("t").index("id").duplicateKeys() != null);
        assertThat(server.table("t").index("id").duplicateKeys()).isEqualTo(100);
        assertThat(reads).contains(IMPORTED);
    }

    @Test
    void duplicatesThatAWriteHasReplacedAreNotCounted() {
        settings = Settings.DEFAULT.with(Map.of("upkeep_millis", "100000000"));
        Server server = startWithDuplicates();
        write(server, List.<Object[]>of(new Object[] {7L, 0L}));

        server.execute("t", new CreateIndex(new IndexPlanned("id", "id", List.of("id"), null, 0)));
        startWorkers(1);

        await().atMost(PATIENCE).until(() -> server.table("t").index("id").duplicateKeys() != null);
        assertThat(server.table("t").index("id").duplicateKeys()).isEqualTo(99);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCountOfDuplicatesStopsWhenItsIndexOrTableIsDropped(boolean wholeTable) {
        Server server = beginCountingDuplicates();

        server.execute(
                "t",
                wholeTable
                        ? new DropTable(true)
                        : new DropIndex(server.table("t").index("id").id()));
        surveysMayBegin.complete(true);

        if (!wholeTable) {
            await().atMost(PATIENCE).until(() -> server.table("t").pins().isEmpty());
        }
        scheduler.sleep(Duration.ofSeconds(1));
        assertThat(reads).doesNotContain(IMPORTED);
    }

    @Test
    void aSuccessorSettlesOnlyTheCommitsThatWereLeft() {
        settings = settings.with(Map.of("settle_rows_per_key", "100", "settle_millis", "100"));
        Server first = startWithCommits(8, Retention.DEFAULT);
        List<String> keySets = first.table("t").tail().keysBetween(0, Long.MAX_VALUE).stream()
                .map(part -> part.keys().slice().location())
                .toList();
        CompletableFuture<?> release = new CompletableFuture<>();
        heldBack.put(keySets.getLast(), release);
        startWorkers(1);
        await().atMost(PATIENCE).until(() -> reads.contains(keySets.getLast()));
        int settled = 8 - first.table("t").tail().commits().size();
        assertThat(settled).isGreaterThanOrEqualTo(4);

        reachable.remove("first").close();
        reads.clear();
        release.complete(null);
        Server second = startServer("second");
        await().atMost(PATIENCE).until(() -> second.table("t").tail().commits().isEmpty());

        assertThat(reads).doesNotContainAnyElementsOf(keySets.subList(0, settled));
        assertThat(scan(second)).isEqualTo(model);
    }

    @Test
    void settlingIsBehindBeforeReadersAreTurnedAway() {
        settings = settings.with(Map.of("tail_heap_keys", String.valueOf(5 * ROWS_PER_COMMIT)));
        Server server = startWithCommits(1, Retention.DEFAULT);
        assertThat(Settling.isBehind(server.table("t"), settings)).isFalse();

        write(server);
        write(server);

        assertThat(Settling.isBehind(server.table("t"), settings)).isTrue();
        assertThat(scan(server)).isEqualTo(model);
    }

    @Test
    void aLongCompactionHoldsBackNoSettlingAndLosesNoDelete() {
        Server server = startWithTwoIndexes();
        write(server);
        server.execute("t", new Compact(false));
        long last = write(server, List.<Object[]>of(new Object[] {-1L, 0L}));
        CompletableFuture<?> release = new CompletableFuture<>();
        String input =
                server.table("t").filesAt(last).toList().getLast().source().location();
        heldBack.put(input, release);
        CompletableFuture<?> compacted = scheduler.start(() -> server.execute("t", new Compact(false)));
        await().atMost(PATIENCE).until(() -> reads.contains(input));

        for (int i = 0; i < 10; i++) {
            server.execute("t", new Settle(write(server), false));
        }
        assertThat(server.table("t").tail().commits()).isEmpty();
        release.complete(null);
        scheduler.await(compacted);

        assertThat(server.table("t")
                        .filesAt(server.table("t").instant())
                        .toList()
                        .getLast()
                        .deadRows())
                .isPositive();
        assertThat(scan(server)).isEqualTo(model);
    }

    private static void settleAll(Server server) {
        await().atMost(PATIENCE)
                .until(() -> server.execute("t", new Settle(server.table("t").instant(), true)) > 0);
    }

    private static Count countAll(Server server) {
        return server.reader("t")
                .count("version", _ -> new Condition.Range(new Object[] {Long.MIN_VALUE}, null), ReadOptions.LATEST);
    }

    @Test
    void theHorizonMovesWhileDeletingWaitsForAPin() {
        settings = settings.with(Map.of("clean_millis", "100"));
        Server server = startWithCommits(4, Retention.DEFAULT.withInstantSeconds(0));
        startWorkers(1);
        long pin = server.execute("t", new ReadPin.Take());
        server.execute("t", new Compact(true));

        for (int i = 0; i < 3; i++) {
            long instant = write(server);
            await().atMost(PATIENCE).until(() -> server.table("t").horizon() >= instant);
        }

        assertThat(server.table("t").pins()).containsKey(pin);
    }

    @Test
    void aSuccessorDeletesWhatItInheritsWhileARequestedRoundWaitsForAPin() {
        settings = settings.with(Map.of("clean_millis", "30000"));
        Server first = startWithCommits(1, Retention.DEFAULT);
        TableState state = first.table("t");
        reachable.remove("first").close();
        String orphan = state.paths().workPrefix(state.instant()) + "orphan.run";
        store.put(orphan, new byte[1]);

        Server second = startServer("second");
        long pin = second.execute("t", new ReadPin.Take());
        scheduler.start(() -> second.execute("t", new Clean(null, false)));
        startWorkers(1);

        await().atMost(PATIENCE).until(() -> store.stat(orphan).isEmpty());
        assertThat(second.table("t").pins()).containsKey(pin);
    }

    @Test
    void aRoundThatMeetsADamagedFileWaitsUntilItIsDueAgain() {
        settings = settings.with(Map.of("settle_millis", "100", "settle_rows_per_key", "100", "clean_millis", "100"));
        Server server = startWithCommits(4, Retention.DEFAULT.withInstantSeconds(0));
        startWorkers(1);
        settleAll(server);
        String lost =
                server.table("t").retainedFiles().toList().getLast().source().location();
        letUpkeepFailOn(server, lost);

        // The horizon moves on the same tick as rounds begin.
        for (int i = 0; i < 3; i++) {
            long instant = write(server);
            await().atMost(PATIENCE).until(() -> server.table("t").horizon() >= instant);
        }

        assertThat(reads).doesNotContain(lost);
    }

    private Server startWithDuplicates() {
        Server server = startWithCommits(0, Retention.DEFAULT);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(server.table("t").schema().columns(), bytes);
        LongStream.range(0, 300).forEach(row -> writer.write(new Object[] {row % 200, row}));
        writer.finish(IMPORTED);
        store.put(IMPORTED, bytes.toByteArray());
        server.execute("t", new Commit("import", List.of(), List.of(IMPORTED), false));
        return server;
    }

    /** Returns with the count's first survey on its way to a worker, and no reads recorded. */
    private Server beginCountingDuplicates() {
        Server server = startWithDuplicates();
        surveysMayBegin = new CompletableFuture<>();
        server.execute("t", new CreateIndex(new IndexPlanned("id", "id", List.of("id"), null, 0)));
        startWorkers(1);
        await().atMost(PATIENCE).until(() -> surveys.get() > 0);
        reads.clear();
        return server;
    }

    private Server startWithTwoIndexes() {
        settings = settings.with(Map.of("task_rows", "10000"));
        Server server = startWithCommits(1, Retention.DEFAULT);
        List<String> columns = List.of("id", "version");
        columns.forEach(column ->
                server.execute("t", new CreateIndex(new IndexPlanned(column, column, List.of(column), null, 0))));
        startWorkers(1);
        await().atMost(PATIENCE).until(() -> server.table("t").index("id").duplicateKeys() != null);
        await().atMost(PATIENCE).until(() -> server.table("t").index("version").ready());
        settleAll(server);
        await().atMost(PATIENCE).until(() -> server.table("t").pins().isEmpty());
        reads.clear();
        return server;
    }

    private Server startWithCommits(int commits, Retention retention) {
        Server server = startServer("first");
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("version", "long", true));
        server.createTable(new TableDefinition("t", Schemas.create(columns, List.of("id")), retention));
        for (int i = 0; i < commits; i++) {
            write(server);
        }
        reads.clear();
        return server;
    }

    private long write(Server server) {
        List<Object[]> rows = Stream.generate(() -> new Object[] {random.nextLong(3000), random.nextLong()})
                .limit(ROWS_PER_COMMIT)
                .toList();
        return write(server, rows);
    }

    private long write(Server server, List<Object[]> rows) {
        String part = new PartWriter(store, scheduler).write(server.table("t").spec(), PartKind.ROWS, rows.iterator());
        rows.forEach(row -> model.put((Long) row[0], (Long) row[1]));
        return server.execute("t", new Commit(scheduler.uniqueName(), List.of(part), List.of(), true));
    }

    private long delete(Server server, long id) {
        String part = new PartWriter(store, scheduler)
                .write(
                        server.table("t").spec(),
                        PartKind.DELETES,
                        List.<Object[]>of(new Object[] {id}).iterator());
        model.remove(id);
        return server.execute("t", new Commit(scheduler.uniqueName(), List.of(part), List.of(), true));
    }

    private static Map<Long, Long> scan(Server server) {
        Map<Long, Long> rows = new HashMap<>();
        try (Answer answer = server.reader("t").scan(ReadOptions.LATEST)) {
            answer.forEachRemaining(
                    row -> assertThat(rows.put((Long) row[0], (Long) row[1])).isNull());
        }
        return rows;
    }

    private Server startServer(String url) {
        Server server = new Server(context(), url, new ImportPolicy(List.of(URI.create("s3://lake/")), List.of()));
        reachable.put(url, server);
        server.start();
        return server;
    }

    private void startWorkers(int count) {
        for (int i = 0; i < count; i++) {
            workers.add(new Worker(context(), "worker", 1));
            workers.getLast().start();
        }
    }

    private NodeContext context() {
        Transport direct = (url, message, timeout) -> {
            if (Smile.read(message, Message.class) instanceof Message.Report) {
                scheduler.await(reportsMayPass);
            }
            byte[] reply = Optional.ofNullable(reachable.get(url))
                    .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(url + " is down"))
                    .handle(message);
            if (new String(reply, StandardCharsets.ISO_8859_1).contains(TakeSurvey.class.getSimpleName())) {
                surveys.incrementAndGet();
                scheduler.await(surveysMayBegin);
            }
            return reply;
        };
        ObjectStore watched = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (!(slice.location().endsWith(".parquet") && isOfACommit())) {
                    reads.add(slice.location());
                    readStarts.add(slice.slice(0, 0));
                }
                Optional.ofNullable(heldBack.get(slice.location())).ifPresent(scheduler::await);
                super.read(slice, etag, target, targetOffset);
            }
        };
        return new NodeContext(
                scheduler, watched, new ReadCache(scheduler, 1 << 24), direct, new SimpleMeterRegistry(), settings);
    }

    /** A commit sends its reads twice and waits for one, so the other may come at any later time. */
    private static boolean isOfACommit() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(DoubledStore.class.getName())));
    }

    /** Deletes the file, makes a commit, and returns with no reads recorded once a job has missed it and ended. */
    private void letUpkeepFailOn(Server server, String lost) {
        store.delete(List.of(lost));
        reads.clear();
        write(server);
        await().atMost(PATIENCE)
                .until(() -> reads.contains(lost) && server.table("t").pins().isEmpty());
        reads.clear();
    }
}
