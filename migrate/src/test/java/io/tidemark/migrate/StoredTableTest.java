package io.tidemark.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.receipts.ReceiptArchiver;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.Rested;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.TableDropped;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must open the tables that earlier ones stored, give the same answers, and go on writing to them. */
@Tag("slow")
class StoredTableTest {
    private static final Path FOLDERS = Path.of("../engine/src/test/resources").toAbsolutePath();
    private static final String NEWEST = "format-10";
    private static final String FACTS = "facts.properties";
    private static final String TABLE = "parcels";
    private static final String URL = "server";
    private static final String TAKEN_FILE = "s3://lake/taken.parquet";
    private static final int STEPS = 6;
    private static final long DELETED_ID = 1;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 1 << 24),
            (url, message, timeout) -> this.server.handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT.with(Map.of("page_files", "2")));
    private final Server server = new Server(
            node, URL, new ImportPolicy(List.of(), List.of()), Membership.UNKNOWN, LogMemory.NONE, new AllMigrations());
    private final Worker worker = new Worker(node, "worker", 2);

    @BeforeAll
    static void regenerateOnRequest() throws IOException {
        if (Boolean.getBoolean("tidemark.regenerate")) {
            StoredTableTest maker = new StoredTableTest();
            maker.save(maker.make());
        }
    }

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-1",
                "format-2",
                "format-3",
                "format-4",
                "format-5",
                "format-6",
                "format-7",
                "format-8",
                "format-9",
                NEWEST
            })
    void opensFromItsCheckpoint(String format) throws IOException {
        readAndWrite(load(format, location -> true));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-2",
                "format-3",
                "format-4",
                "format-5",
                "format-6",
                "format-7",
                "format-8",
                "format-9",
                NEWEST
            })
    void opensFromItsLogAlone(String format) throws IOException {
        readAndWrite(load(format, location -> !location.contains("/checkpoints/")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void allItsObjectsPassTheChecksOfABackup(int format) throws IOException {
        load("format-" + format, location -> true);
        ObjectStore place = new MemoryStore();

        server.backUp(BackupPlace.take(place, new BackupPlace.Owner("00", "era")), new BackupProgress());

        assertThat(NamedObjects.of(stored()).filter(object -> object.startsWith("tables/")))
                .isNotEmpty()
                .allSatisfy(object -> assertThat(place.stat(object)).isEqualTo(store.stat(object)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-8", "format-9", NEWEST})
    void keepsWhatLevel4HasAdded(String format) throws IOException {
        Properties facts = load(format, location -> true);
        assertThat(stored().files().everyPage()).isNotEmpty();
        start();
        ReadOptions first = ReadOptions.LATEST.withAt(Long.parseLong(facts.getProperty("instant0")));
        List<Object[]> all = ids(0).stream().map(id -> row(id, 0)).toList();
        TableReader reader = server.reader(TABLE);

        assertThat(rowsOf(reader.lookup("hops", _ -> Condition.equalTo(-1), first), true))
                .containsExactlyElementsOf(all);
        assertThat(rowsOf(
                        reader.lookup(
                                "covering",
                                _ -> Condition.equalTo("p1"),
                                first.withColumns(List.of("id", "price", "seen"))),
                        true))
                .containsExactlyElementsOf(all.stream()
                        .filter(row -> "P1".equals(row[1]))
                        .map(row -> new Object[] {row[0], row[2], row[3]})
                        .toList());
    }

    @Test
    void keepsWhatLevel5HasAdded() throws IOException {
        Properties facts = load(NEWEST, location -> true);
        assertThat(stored().header().level()).isEqualTo(5);
        assertThat(stored().files().everyPage()).anyMatch(page -> page.removals() != null);
        start();

        assertAnswers(STEPS - 1, Long.parseLong(facts.getProperty("deletion")), true);
    }

    @Test
    void keepsWhatLevel3HasPromised() throws IOException {
        Properties facts = load("format-6", location -> true);
        start();
        TableState state = server.table(TABLE);
        assertThat(new TakenFiles(node, state, () -> state).untaken(List.of(TAKEN_FILE, "other")))
                .containsExactly("other");
        assertThat(snapshotIds().toString()).isEqualTo(facts.getProperty("ids"));
    }

    @Test
    void anOldTableIsRaisedBeforeAnythingElseIsWrittenAndKeepsItsIds() throws IOException {
        Properties facts = load("format-3", location -> true);
        TableState old = stored();
        List<Long> known = snapshotIdsOf(old);
        start();

        commit("late", facts.getProperty("part"));

        assertThat(old.header().level()).isLessThan(FeatureLevel.LEAST);
        assertThat(server.table(TABLE).history().tailMap(old.instant(), false).values())
                .extracting(Event::kind)
                .startsWith(Event.Kind.FENCE, Event.Kind.UPGRADE);
        assertThat(server.table(TABLE).history().values())
                .anyMatch(event -> event.toString().contains("feature level " + FeatureLevel.LEAST));
        assertThat(snapshotIds()).startsWith(known.toArray(Long[]::new));
    }

    static Stream<String> formats() {
        return IntStream.rangeClosed(1, 10).mapToObj(number -> "format-" + number);
    }

    @ParameterizedTest
    @MethodSource("formats")
    void aRestingTableIsMigratedBeforeTwoServersReadIt(String format) throws IOException {
        Properties facts = load(format, location -> true);
        leave(new Rested(null));
        Map<String, Server> reachable = new ConcurrentHashMap<>();
        try (RunningServer one = new RunningServer(reachable, "one", store, new AllMigrations(), FeatureLevel.LEAST);
                RunningServer two =
                        new RunningServer(reachable, "two", store, new AllMigrations(), FeatureLevel.LEAST)) {
            List<TableState> served = scheduler.map(
                    List.of(one, two),
                    2,
                    each -> each.server.reader(TABLE).source().fresh());

            assertThat(served).allSatisfy(StoredTableTest::assertMigrated);
            assertAnswers(two.server, STEPS - 1, Long.parseLong(facts.getProperty("instant" + (STEPS - 1))), false);
        }
    }

    @ParameterizedTest
    @MethodSource("formats")
    void aDroppedTableFreesItsNameButNoInstant(String format) throws IOException {
        load(format, location -> true);
        TableState dropped = leave(new TableDropped(false));
        start();

        assertThat(server.findTable(TABLE)).isEmpty();
        assertThat(server.tableNames()).isSubsetOf(TABLE);
        TableState next = server.createTable(new TableDefinition(TABLE, dropped.schema(), Retention.DEFAULT));
        assertThat(next.history().firstKey()).isGreaterThan(dropped.instant());
        assertThat(new LiveNames(store).instantAfterDrops(TABLE)).isGreaterThan(dropped.instant());
    }

    @ParameterizedTest
    @CsvSource({
        "format-1, 1, false",
        "format-1, 2, true",
        "format-6, 0, false",
        "format-6, 1, false",
        "format-6, 2, true",
        "format-8, 1, false"
    })
    void aCrashInTheMigrationLeavesTheRestToTheNextServer(String format, int puts, boolean enoughToServe)
            throws IOException {
        Properties facts = load(format, location -> true);
        leave(new Rested(null));
        DyingStore dying = new DyingStore(store, puts);
        CompletableFuture<TableState> read;
        try (RunningServer first =
                new RunningServer(new ConcurrentHashMap<>(), URL, dying, new AllMigrations(), FeatureLevel.NEWEST)) {
            read = scheduler.fork(() -> first.server.table(TABLE));
            await().until(dying::isDead);
            if (enoughToServe) {
                assertMigrated(scheduler.await(read));
            }
        }
        await().until(read::isDone);
        assertThat(read.state()).isEqualTo(enoughToServe ? Future.State.SUCCESS : Future.State.FAILED);
        start();

        assertMigrated(server.table(TABLE));
        assertAnswers(STEPS - 1, Long.parseLong(facts.getProperty("instant" + (STEPS - 1))), false);
    }

    private static void assertMigrated(TableState table) {
        assertThat(table.header().level()).isGreaterThanOrEqualTo(FeatureLevel.LEAST);
        assertThat(InputProperties.notesAllGuesses(table.header())).isTrue();
    }

    /** As the release that stored it would, at its level. */
    private TableState leave(Change last) {
        Timeline timeline = timeline();
        try (Sequencer old = Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "old")) {
            return scheduler.await(old.submit(last, Duration.ZERO)).state();
        }
    }

    private void readAndWrite(Properties facts) {
        start();
        if (!facts.containsKey("ids")) {
            assertThat(snapshotIds())
                    .containsExactlyElementsOf(server.table(TABLE).snapshots().keySet());
        }
        for (int step = 0; step < STEPS; step++) {
            assertAnswers(step, Long.parseLong(facts.getProperty("instant" + step)), false);
        }
        assertThat(commit("step0", facts.getProperty("part"))).isEqualTo(Long.parseLong(facts.getProperty("instant0")));

        assertAnswers(STEPS, commit("late", facts.getProperty("part")), facts.containsKey("deletion"));
        server.execute(TABLE, new Compact(true));
        server.execute(TABLE, new Clean(0L, true));
        assertAnswers(STEPS, server.table(TABLE).instant(), facts.containsKey("deletion"));
    }

    private void assertAnswers(int step, long instant, boolean afterDeletion) {
        assertAnswers(server, step, instant, afterDeletion);
    }

    private static void assertAnswers(Server server, int step, long instant, boolean afterDeletion) {
        Map<Long, Object[]> expected = new TreeMap<>();
        for (int earlier = 0; earlier <= step; earlier++) {
            for (long id : ids(earlier)) {
                expected.put(id, deletes(earlier) ? null : row(id, earlier));
            }
        }
        if (afterDeletion) {
            expected.put(DELETED_ID, null);
        }
        List<Object[]> live =
                expected.values().stream().filter(Objects::nonNull).toList();
        TableReader reader = server.reader(TABLE);
        ReadOptions at = ReadOptions.LATEST.withAt(instant);
        Condition everyId = new Condition.In(
                expected.keySet().stream().map(id -> new Object[] {id}).toList());

        assertThat(rowsOf(reader.scan(at), false)).containsExactlyElementsOf(live);
        assertThat(rowsOf(reader.lookup("id", columns -> everyId, at), true)).containsExactlyElementsOf(live);
        assertThat(rowsOf(reader.lookup("postcode", columns -> Condition.equalTo("P1"), at), true))
                .isNotEmpty()
                .containsExactlyElementsOf(
                        live.stream().filter(row -> "P1".equals(row[1])).toList());
    }

    private static List<Object[]> rowsOf(Answer answer, boolean byIndex) {
        List<Object[]> rows = new ArrayList<>();
        try (answer) {
            answer.forEachRemaining(rows::add);
            // Reading the files in place of an unreadable run would give the right rows too.
            assertThat(byIndex ? answer.stats().filesScanned() : 0).isZero();
        }
        rows.sort(Comparator.comparing(row -> (Long) row[0]));
        return rows;
    }

    private static List<Long> ids(int step) {
        return LongStream.range(0, 60 + step)
                .filter(id -> id % (step + 1) == 0)
                .boxed()
                .toList();
    }

    private static boolean deletes(int step) {
        return step == 2 || step == 4;
    }

    private static Object[] row(long id, int step) {
        return new Object[] {
            id,
            id % 10 == 9 ? null : "P" + (id + step) % 3,
            BigDecimal.valueOf(id * step, 2),
            Instant.ofEpochSecond(id, 1000 * step),
            List.of(step, -1)
        };
    }

    /** Builds the indexes after step 1, compacts after step 3 and settles after step 4, so that deletes are in all three places. */
    private Properties make() {
        start();
        long century = Duration.ofDays(36_500).toSeconds();
        List<ColumnDefinition> columns = Stream.of(
                        "id long", "postcode string", "price decimal(9,2)", "seen timestamptz", "hops list<int>")
                .map(text -> new ColumnDefinition(text.split(" ")[0], text.split(" ")[1], false))
                .toList();
        server.createTable(new TableDefinition(
                TABLE, Schemas.create(columns, List.of("id")), new Retention(century, century, century)));
        archiveAReceipt();
        Properties facts = new Properties();
        for (int step = 0; step < STEPS; step++) {
            facts.setProperty("instant" + step, Long.toString(commit("step" + step, upload(step))));
            if (step == 1) {
                List.of("id", "postcode").forEach(column -> build(column, column));
                build("hops", "hops[]");
                build("covering", "lower(postcode)", "price", "seen");
            } else if (step == 3) {
                server.execute(TABLE, new Compact(true));
            } else if (step == 4) {
                server.execute(TABLE, new Settle(server.table(TABLE).instant(), true));
            }
        }

        facts.setProperty("deletion", Long.toString(deleteARowAndPackedFiles()));
        await().until(() -> server.table(TABLE).files().everyPage().findAny().isPresent());
        facts.setProperty("ids", snapshotIds().toString());
        facts.setProperty("part", upload(STEPS));
        TableLog log = new TableLog(store, server.table(TABLE).id());
        log.writeCheckpoint(new Timeline(log, scheduler).fresh());
        stop();
        return facts;
    }

    private long deleteARowAndPackedFiles() {
        List<Object[]> doomed = new ArrayList<>(List.<Object[]>of(new Object[] {DELETED_ID}));
        long firstFile = server.table(TABLE).files().nextId();
        for (long id = 1000; id < 1012; id += 2) {
            Iterator<Object[]> rows = List.<Object[]>of(row(id, 0)).iterator();
            commit(
                    "doomed" + id,
                    new PartWriter(store, scheduler).write(server.table(TABLE).spec(), PartKind.ROWS, rows));
            doomed.add(new Object[] {id});
        }
        await().until(() -> !server.table(TABLE).files().loose().containsKey(firstFile));
        return server.execute(
                        TABLE, DeleteWhere.of(server.table(TABLE), "deletion", "id", _ -> new Condition.In(doomed)))
                .instant();
    }

    private void archiveAReceipt() {
        server.execute(TABLE, (Command) leader -> {
            Term term = leader.term();
            term.record(new LevelRaised(FeatureLevel.NEWEST));
            term.record(new Cleaned(0, 0, List.of(), List.of(TAKEN_FILE)));
            long later = term.record(TableAltered.noting(HeaderNote.PASSED_MILLIS, scheduler.nowMillis()))
                    .instant();
            term.record(new Cleaned(0, later, List.of(), List.of()));
            new ReceiptArchiver(term, 1).archiveIfDue(Duration.ZERO);
            return later;
        });
    }

    private List<Long> snapshotIds() {
        return snapshotIdsOf(server.table(TABLE));
    }

    private TableState stored() {
        return timeline().fresh().state();
    }

    private Timeline timeline() {
        String id = new Catalog(store).latest(TABLE).orElseThrow().tableId();
        return new Timeline(new TableLog(store, id), scheduler);
    }

    private static List<Long> snapshotIdsOf(TableState state) {
        return state.snapshots().values().stream()
                .map(stored -> SnapshotIds.served(state, stored).id())
                .toList();
    }

    private void build(String name, String term, String... included) {
        server.execute(TABLE, new CreateIndex(new IndexPlanned(name, name, List.of(term), null, 0, List.of(included))));
        await().until(() -> server.table(TABLE).index(name).ready());
    }

    private String upload(int step) {
        Iterator<Object[]> rows = ids(step).stream()
                .map(id -> deletes(step) ? new Object[] {id} : row(id, step))
                .iterator();
        return new PartWriter(store, scheduler)
                .write(server.table(TABLE).spec(), deletes(step) ? PartKind.DELETES : PartKind.ROWS, rows);
    }

    private long commit(String requestId, String part) {
        return server.execute(TABLE, new Commit(requestId, List.of(part), List.of(), true));
    }

    private void start() {
        server.start();
        worker.start();
    }

    private void save(Properties facts) throws IOException {
        try (FolderStore folder = new FolderStore(FOLDERS.resolve(NEWEST))) {
            folder.delete(folder.list("", Integer.MAX_VALUE).stream()
                    .map(ObjectInfo::location)
                    .toList());
            store.list("", Integer.MAX_VALUE)
                    .forEach(object -> folder.put(object.location(), store.get(object.location())));
        }
        try (OutputStream file = Files.newOutputStream(FOLDERS.resolve(NEWEST).resolve(FACTS))) {
            facts.store(
                    file,
                    "The instant of each step, the snapshots' ids, and a part that was uploaded but not committed");
        }
    }

    private Properties load(String format, Predicate<String> wanted) throws IOException {
        try (FolderStore folder = new FolderStore(FOLDERS.resolve(format))) {
            folder.list("", Integer.MAX_VALUE).stream()
                    .map(ObjectInfo::location)
                    .filter(wanted)
                    .forEach(location -> store.put(location, folder.get(location)));
        }
        Properties facts = new Properties();
        facts.load(new ByteArrayInputStream(store.get(FACTS)));
        return facts;
    }
}
