package io.tidemark.engine.receipts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.CommitRejected;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Receipt;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Old receipts leave the heap, and their files still commit only once. */
@Tag("slow")
class ReceiptArchiveTest {
    private static final String FILE = "s3://lake/old.parquet";
    private static final String NEW_FILE = "s3://lake/new.parquet";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 0),
            (url, message, timeout) -> this.server.handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT.with(Map.of("receipts_per_run", "8")));
    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
    private final Server server = new Server(node, "server", policy);
    private final Worker worker = new Worker(node, "worker", 2);
    private final Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());

    @BeforeEach
    void start() {
        server.start();
        worker.start();
        server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));

        Stream.of(FILE, NEW_FILE).forEach(this::put);
    }

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        scheduler.close();
    }

    @Test
    void cleanupMovesThemAndKeepsOnlyTheRunsThatAreNeeded() {
        for (int round = 0; round < 2; round++) {
            useUp(names("round" + round, 1 << 15));
            server.execute("t", new Clean(0L, false));
            assertThat(table().ledger().takenIn().buckets()).isEmpty();
        }
        server.execute("t", new Clean(0L, false));

        assertThat(store.list(table().paths().work(), 100).stream().map(ObjectInfo::location))
                .containsExactly(table().ledger().runs().getFirst().location());
        Timeline replayed = new Timeline(new TableLog(store, table().id()), scheduler);
        TableState state = replayed.fresh().state();
        assertThat(new TakenFiles(node, state, () -> state).untaken(names("round0", (1 << 15) + 1)))
                .containsExactly("round0-" + (1 << 15));
    }

    @Test
    void aForgottenCommitIsNotRecordedAsRejected() {
        commit("first", FILE);
        useUp(List.of());
        Commit repeat = new Commit("first", List.of(), List.of(FILE), false);

        assertThatThrownBy(() -> new NewPartitions(node, server, policy).resolve(table(), repeat))
                .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        assertThat(server.wasRejected(table(), repeat)).isFalse();

        archive(1);
        assertThatThrownBy(() -> server.execute("t", repeat)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        assertThat(server.wasRejected(table(), repeat)).isFalse();
    }

    @Test
    void anArchivedFileIsNeitherCommittedNorImportedAgain() {
        commit("first", FILE);
        useUp(List.of());
        archive(1);

        assertThat(table().ledger().takenIn().buckets()).isEmpty();
        assertThatThrownBy(() -> commit("first", FILE)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        assertThatThrownBy(() -> commit("other", FILE)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        assertThat(new NewPartitions(node, server, policy)
                        .filesAt("s3://lake/", "t")
                        .files())
                .containsExactly(NEW_FILE);
        commit("new", NEW_FILE);
        assertThat(table().files().live().files()).isEqualTo(2);
    }

    @Test
    void aCommitThatLookedBeforeItsFileWasTakenAndArchivedMustLookAgain() {
        Committed late = new Committed(new Ledger.Claim("late", List.of(), List.of(FILE)), List.of(), false)
                .withFilesJudgedIn(table());
        commit("first", FILE);
        useUp(List.of());
        archive(1);

        assertThatThrownBy(() -> late.decide(table())).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void aClientsFileKeepsItsReceiptWhileItIsOnTheStore() {
        String present = table().paths().incoming() + "present.parquet";
        put(present);
        useUp(List.of(present, "gone"));
        archive(1);

        assertThat(table().ledger().canStillCommit(present)).isFalse();
        assertThat(table().ledger().oldReceipts()).hasSize(1);
    }

    @Test
    void aLostRunStopsNeitherIcebergClientsNorArchivingAndLetsNoFileInTwice() {
        commit("first", FILE);
        useUp(List.of());
        archive(1);
        String lost = table().ledger().runs().getFirst().location();
        store.delete(List.of(lost));

        assertThatThrownBy(() -> commit("again", FILE)).hasMessageContaining(lost);
        List<String> appended = List.of(table().paths().incoming() + "new.parquet");
        assertThat(new TakenFiles(node, table(), this::table).untaken(appended)).isEqualTo(appended);
        useUp(names("later", 8));
        archive(1);
        assertThat(table().ledger().takenIn().buckets()).isEmpty();
        assertThat(table().ledger().runs()).hasSizeLessThan(5);
    }

    @Test
    void aLostRunIsNamedAndCanBeGivenUpAndTheTablesFilesStillCommitOnce() {
        commit("first", FILE);
        useUp(List.of());
        archive(1);
        String lost = table().ledger().runs().getFirst().location();
        Repair giveUp = new Repair(List.of(lost), false, false);
        assertThatThrownBy(() -> server.execute("t", giveUp)).hasMessageContaining("it can be read");
        store.delete(List.of(lost));

        assertThatThrownBy(() -> server.execute("t", new Repair(List.of(), false, false)))
                .hasMessageContainingAll(lost, "--give-up");
        server.execute("t", giveUp);

        assertThatThrownBy(() -> commit("again", FILE)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        commit("new", NEW_FILE);
        assertThat(table().files().live().files()).isEqualTo(2);
    }

    @Test
    void commitsWaitOnlyIfBothCopiesOfARunOfRequestsAreLostAndUntilItIsGivenUp() {
        commit("first", FILE);
        IntStream.range(0, 12).forEach(i -> record(new CommitRejected("other " + i)));
        server.execute("t", new Clean(null, false));
        String lost = table().ledger().runsOfRecent().getFirst().location();

        store.delete(List.of(lost));
        commit("first", NEW_FILE);
        assertThat(table().files().live().files()).isOne();

        store.delete(List.of(Twins.of(lost)));
        assertThatThrownBy(() -> new PastRequests(node, table()).instantOf("new"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThatThrownBy(() -> server.execute("t", new Repair(List.of(), false, false)))
                .hasMessageContainingAll(lost, "--give-up");
        server.execute("t", new Repair(List.of(lost), false, false));

        assertThatThrownBy(() -> commit("first", FILE)).hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
        commit("new", NEW_FILE);
        assertThat(table().files().live().files()).isEqualTo(2);
    }

    @Test
    void storedRequestsTakeFourBytesEachAndANewOneAsksTheStoreNothing() {
        CountingStore counted = new CountingStore(store);
        NodeContext cached = new NodeContext(
                scheduler,
                counted,
                new ReadCache(scheduler, 1 << 30),
                node.transport(),
                node.metrics(),
                Settings.DEFAULT);
        int perRun = (int) Settings.DEFAULT.receiptsPerRun();
        Ledger ledger = table().ledger();
        for (int instant = 1; instant <= 4 * perRun + perRun / 2; instant++) {
            ledger = ledger.plus(new Ledger.Claim("r" + instant, List.of(), List.of()), instant);
            if (instant % perRun == 0) {
                ledger = ledger.storing(RunOfRequests.write(
                        cached, instant + ".requests", ledger.held().toList(), instant + 1L));
            }
        }
        List<RunOfRequests> runs = ledger.runsOfRecent().stream()
                .map(run -> new RunOfRequests(cached, run))
                .toList();
        Function<String, List<Long>> find = id -> runs.stream()
                .flatMap(run -> run.among(Set.of(ReceiptKey.of("request " + id))).stream())
                .map(Receipt::instant)
                .toList();

        assertThat(LongStream.iterate(1, instant -> instant <= 4L * perRun, instant -> instant + 997))
                .allMatch(instant -> find.apply("r" + instant).equals(List.of(instant)));
        assertThat(ledger.recent().size()).isLessThan(perRun);
        assertThat(cached.cache().usedBytes()).isBetween(16L * perRun, 17L * perRun);
        var requests = counted.counts();
        assertThat(IntStream.range(0, 10_000))
                .allMatch(i -> find.apply("new" + i).isEmpty());
        assertThat(counted.counts()).isEqualTo(requests);
    }

    @Test
    void aRunThatAWorkerCanReadIsNotGivenUp() {
        commit("first", FILE);
        useUp(List.of());
        archive(1);
        ReceiptRun run = table().ledger().runs().getFirst();
        ObjectStore workersStore = new ForwardingStore(store) {
            private final byte[] sound = store.get(run.location());

            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (slice.location().equals(run.location())) {
                    System.arraycopy(sound, (int) slice.offset(), target, targetOffset, (int) slice.length());
                } else {
                    inner.read(slice, etag, target, targetOffset);
                }
            }
        };
        store.delete(List.of(run.location()));
        worker.close();

        try (Worker seeing = new Worker(node.with(scheduler, workersStore), "seeing", 2)) {
            seeing.start();
            assertThatThrownBy(() -> server.execute("t", new Repair(List.of(run.location()), true, false)))
                    .hasMessageContaining("a worker can read it");
        }
        assertThat(table().ledger().runs()).containsExactly(run);
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
    }

    /** Gives the files receipts, and then forgets all requests. */
    private void useUp(List<String> files) {
        record(new Cleaned(0, 0, List.of(), files));
        long later = record(new PinTaken(Pin.Kind.READ));
        record(new PinEnded(later));
        record(new Cleaned(0, later, List.of(), List.of()));
    }

    private void archive(int batch) {
        server.execute("t", (Command) leader -> {
            new ReceiptArchiver(leader.term(), batch).archiveIfDue(Duration.ZERO);
            return 0;
        });
    }

    private long record(Change change) {
        return server.execute(
                "t", (Command) leader -> leader.term().record(change).instant());
    }

    private void commit(String requestId, String file) {
        server.execute("t", new Commit(requestId, List.of(), List.of(file), false));
    }

    private TableState table() {
        return server.table("t");
    }

    private void put(String location) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(schema.columns(), bytes);
        file.write(new Object[] {1L});
        file.finish(location);
        store.put(location, bytes.toByteArray());
    }
}
