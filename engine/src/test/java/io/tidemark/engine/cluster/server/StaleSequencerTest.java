package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Leadership;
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
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.TableDropped;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A sequencer's own state is not the log's end, so an error that rests on it is confirmed before the user hears it. */
class StaleSequencerTest {
    private static final String URL = "server";
    private static final String FILE = "s3://lake/wider.parquet";
    private static final ImportPolicy POLICY = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final AtomicBoolean slowLogReply = new AtomicBoolean();
    private final CompletableFuture<Void> fileInspected = new CompletableFuture<>();
    private final AtomicBoolean holdsFirstLook = new AtomicBoolean();
    private final CompletableFuture<Void> firstLookGoesOn = new CompletableFuture<>();
    private final CompletableFuture<Void> fileMissed = new CompletableFuture<>();
    private final Server server = new Server(context(), URL, POLICY);
    private final Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
    private final TableState table = startWithTable();
    private final Timeline follower = new Timeline(new TableLog(store, table.id()), scheduler);

    private TableState startWithTable() {
        server.start();
        return server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void whatASuccessorCleanedUpIsNoDamage() {
        AtomicInteger tries = new AtomicInteger();
        Command overtaken = leader -> {
            if (tries.incrementAndGet() > 1) {
                return leader.term().state().instant();
            }
            Sequencer.takeOver(follower, scheduler, follower.fresh(), URL).close();
            throw new MissingObjectException("keys");
        };
        assertThat(server.execute(table, overtaken)).isGreaterThan(table.instant());
        assertThat(tries).hasValue(2);
    }

    @Test
    void aFileMayHaveAColumnThatOnlyFollowersShowSoFar() {
        ColumnDefinition added = new ColumnDefinition("tag", "string", false);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(Schemas.withColumn(schema, added).columns(), bytes);
        file.write(new Object[] {1L, "a"});
        file.finish(FILE);
        store.put(FILE, bytes.toByteArray());
        server.execute(table, (Command) leader -> leader.term().confirmedState().instant());

        slowLogReply.set(true);
        CompletableFuture<Long> column = scheduler.fork(() -> server.execute(table, new AddColumn(added)));
        await().atMost(Duration.ofMinutes(2))
                .until(() -> follower.fresh().state().schema().columns().size() == 2);
        long commit = server.execute(table, new Commit("r", List.of(), List.of(FILE), false));
        assertThat(commit).isGreaterThan(scheduler.await(column));
    }

    @Test
    void aColumnThatIsAddedTwiceAtOnceIsNotRefused() {
        AddColumn add = new AddColumn(new ColumnDefinition("tag", "string", false));
        List<Long> instants = scheduler.map(Collections.nCopies(16, add), 16, each -> server.execute(table, each));
        assertThat(instants).hasSize(16);
        assertThat(server.table("t").schema().columns()).hasSize(2);
    }

    @Test
    void aDroppedTableDoesNotAnswerForARequestThatItOnceCommitted() {
        Commit load = new Commit("load", List.of(), List.of(putFile()), false);
        server.execute(table, load);
        Command afterDrop = leader -> {
            try (Sequencer successor = Sequencer.takeOver(follower, scheduler, follower.fresh(), URL)) {
                scheduler.await(successor.submit(new TableDropped(false), Duration.ZERO));
            }
            return load.run(leader);
        };
        assertThatThrownBy(() -> server.execute(table, afterDrop))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    @Test
    void aCopyThatCannotLoadIsNoRefusalWhileAnotherMayStillCommit() {
        Commit load = new Commit("load", List.of(), List.of(putFile()), false);
        // The second copy waits for the first for as long as a command may take, so neither can run as one.
        CompletableFuture<Leadership> sequencer = new CompletableFuture<>();
        server.execute(table, (Command) leader -> sequencer.complete(leader) ? 1 : 0);
        holdsFirstLook.set(true);
        CompletableFuture<Long> first = scheduler.fork(() -> load.run(scheduler.await(sequencer)));
        scheduler.await(fileInspected);
        // The file is away while the second copy looks for it.
        store.delete(List.of(FILE));
        try {
            assertThatThrownBy(() -> load.run(scheduler.await(sequencer)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        } finally {
            putFile();
            firstLookGoesOn.complete(null);
        }
        assertThat(scheduler.await(first)).isGreaterThan(table.instant());
    }

    @Test
    void aCopyThatItsOwnServerCannotReadGetsTheOutcomeOfTheOneThatIsLoading() {
        Commit load = new Commit("load", List.of(), List.of(putFile()), false);
        NewPartitions partitions = new NewPartitions(context(), server, POLICY);
        TableState atArrival = server.table("t");
        holdsFirstLook.set(true);
        CompletableFuture<Long> first = scheduler.fork(() -> server.execute(table, load));
        scheduler.await(fileInspected);
        store.delete(List.of(FILE));

        CompletableFuture<Long> second =
                scheduler.fork(() -> server.execute(table, partitions.resolve(atArrival, load)));
        scheduler.await(fileMissed);
        putFile();
        firstLookGoesOn.complete(null);

        assertThat(scheduler.await(second)).isEqualTo(scheduler.await(first));
        Commit alone = new Commit("other", List.of(), List.of("s3://lake/none.parquet"), false);
        assertThatThrownBy(() -> partitions.resolve(atArrival, alone))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID)
                .hasMessageContaining("none.parquet");
    }

    @Test
    void aDropIsNotRepeatedOnceItsCallerHasLeft() {
        AtomicInteger looks = new AtomicInteger();
        Caller leavesAfterOneAttempt = () -> {
            if (looks.incrementAndGet() > 1) {
                return false;
            }
            // This voids the attempt.
            server.execute(table, new AddColumn(new ColumnDefinition("tag", "string", false)));
            return true;
        };
        assertThatThrownBy(() -> server.dropTable(table, false, leavesAfterOneAttempt))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(server.tableNames()).containsExactly("t");
    }

    private String putFile() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(schema.columns(), bytes);
        file.write(new Object[] {1L});
        file.finish(FILE);
        store.put(FILE, bytes.toByteArray());
        return FILE;
    }

    private NodeContext context() {
        ObjectStore slow = new ForwardingStore(store) {
            @Override
            public void put(String location, byte[] bytes) {
                super.put(location, bytes);
                delayReply(location);
            }

            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                boolean created = super.putIfAbsent(location, bytes);
                delayReply(location);
                return created;
            }

            private void delayReply(String location) {
                if (location.contains("-slot-") && slowLogReply.get()) {
                    scheduler.await(fileInspected);
                }
            }

            @Override
            public Optional<ObjectInfo> stat(String location) {
                if (location.equals(FILE)) {
                    boolean held = holdsFirstLook.getAndSet(false);
                    fileInspected.complete(null);
                    if (held) {
                        scheduler.await(firstLookGoesOn);
                    }
                }
                Optional<ObjectInfo> found = super.stat(location);
                if (location.equals(FILE) && found.isEmpty()) {
                    fileMissed.complete(null);
                }
                return found;
            }
        };
        Transport alone = (url, message, timeout) -> {
            throw ErrorCode.UNAVAILABLE.error("There is no other node");
        };
        return new NodeContext(
                scheduler, slow, new ReadCache(scheduler, 1 << 20), alone, new SimpleMeterRegistry(), Settings.DEFAULT);
    }
}
