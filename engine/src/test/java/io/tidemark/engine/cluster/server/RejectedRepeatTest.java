package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.rpc.Message;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that was rejected never appears, though an earlier copy was on its way. A new try of it passes. */
class RejectedRepeatTest {
    private static final String FILE = "s3://lake/rows.parquet";
    private static final ReportedCommit COMMIT = new ReportedCommit(new Commit("job", List.of(), List.of(FILE), false));

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Map<String, Server> reachable = new ConcurrentHashMap<>();
    private final AtomicReference<byte @Nullable []> delayed = new AtomicReference<>();
    private final AtomicReference<Runnable> beforeForwarding = new AtomicReference<>(() -> {});
    private final AtomicBoolean losingAReply = new AtomicBoolean();
    private volatile boolean delaying;
    private Server sequencer;
    private Server follower;

    @BeforeEach
    void start() {
        sequencer = startServer("first");
        sequencer.createTable(new TableDefinition(
                "t", Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of()), Retention.DEFAULT));
        write(sequencer);
        follower = startServer("second");
    }

    @AfterEach
    void stop() {
        reachable.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void aDelayedCopyDoesNotCommitAfterItsRepeatWasRejected() {
        byte[] copy = sendAndGiveUp();
        assertRejected(sequencer);
        putFile();

        sequencer.handle(copy);
        sequencer.handle(copy);

        assertThat(filesInTable()).doesNotContain(FILE);
    }

    @Test
    void norDoesItIfTheRepeatsServerFoundTheFlawAndSentAnEmptyCommit() {
        byte[] copy = sendAndGiveUp();
        assertThatThrownBy(() -> sequencer.execute("t", new Commit("job", List.of(), List.of(), false)))
                .hasMessageContaining("no parts and no files");
        putFile();
        sequencer.handle(copy);
        assertThat(filesInTable()).doesNotContain(FILE);
    }

    @Test
    void norDoesItInALaterTerm() {
        byte[] copy = sendAndGiveUp();
        assertRejected(sequencer);
        sequencer.handOver();
        sequencer.close();
        write(follower);
        putFile();

        follower.handle(copy);

        assertThat(filesInTable()).doesNotContain(FILE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneWhoseProxyKeepsItsConnectionOpen(boolean takeover) {
        beforeForwarding.set(() -> {
            assertRejected(sequencer);
            putFile();
            if (takeover) {
                sequencer.handOver();
                sequencer.close();
            }
        });

        assertThatThrownBy(() -> follower.execute("t", COMMIT)).hasMessageContaining("overtaken");
        assertThat(filesInTable()).doesNotContain(FILE);

        follower.execute("t", COMMIT);
        assertThat(filesInTable()).containsOnlyOnce(FILE);
    }

    @Test
    void aNewTryPassesOnceTheFileIsThere() {
        assertRejected(follower);
        assertRejected(follower);
        putFile();

        ReportedCommit.Report report = follower.execute("t", COMMIT);

        assertThat(report.instant()).isPositive();
        assertThat(report.repeated()).isFalse();
        assertThat(report).isEqualTo(sequencer.execute("t", COMMIT));
        assertThat(filesInTable()).containsOnlyOnce(FILE);
    }

    @Test
    void aFirstTryIsNotTakenForALateCopyIfItsServerMissesTheRejection() {
        Caller withNoHeader = new Caller() {
            @Override
            public boolean waiting() {
                return true;
            }

            @Override
            public void confirmRetry(TableState table) {
                throw ErrorCode.INVALID.error("It was rejected before");
            }
        };
        losingAReply.set(true);

        assertThatThrownBy(() -> follower.execute("t", COMMIT, withNoHeader))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        putFile();
        assertThatThrownBy(() -> follower.execute("t", COMMIT, withNoHeader)).hasMessageContaining("rejected before");
        assertThat(filesInTable()).doesNotContain(FILE);
    }

    @Test
    void aClientThatHalfClosesCommitsPartsAfterOtherRequestsWereRejected() {
        Caller halfClosed = new Caller() {
            @Override
            public boolean waiting() {
                return false;
            }

            @Override
            public boolean mayHalfClose() {
                return true;
            }
        };
        assertRejected(sequencer);
        // "Aa" and "BB" have one hash code.
        assertThatThrownBy(() -> sequencer.execute("t", new Commit("Aa", List.of("no part"), List.of(), false)))
                .hasMessageContaining("Invalid");
        for (String id : List.of("job", "BB")) {
            assertThat(sequencer.execute("t", new Commit(id, List.of(part(sequencer)), List.of(), false), halfClosed))
                    .isPositive();
        }
        assertThatThrownBy(() ->
                        sequencer.execute("t", new Commit("Aa", List.of("no part"), List.of(), false), halfClosed))
                .hasMessageContaining("closed the connection");
        assertThat(sequencer.execute("t", new Commit("Aa", List.of(part(sequencer)), List.of(), false), halfClosed))
                .isPositive();
    }

    private byte[] sendAndGiveUp() {
        delaying = true;
        assertThatThrownBy(() -> follower.execute(follower.table("t"), COMMIT, () -> delayed.get() == null))
                .hasMessageContaining("closed the connection");
        delaying = false;
        return delayed.get();
    }

    private static void assertRejected(Server server) {
        assertThatThrownBy(() -> server.execute("t", COMMIT))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID))
                .hasMessageContaining(FILE);
    }

    private List<String> filesInTable() {
        return follower.table("t")
                .retainedFiles()
                .map(file -> file.source().location())
                .toList();
    }

    private void putFile() {
        store.put(FILE, store.get(filesInTable().getFirst()));
    }

    private void write(Server server) {
        String part = part(server);
        server.execute("t", new Commit(part, List.of(part), List.of(), false));
    }

    private String part(Server server) {
        return new PartWriter(store, scheduler)
                .write(
                        server.table("t").spec(),
                        PartKind.ROWS,
                        List.<Object[]>of(new Object[] {1L}).iterator());
    }

    private Server startServer(String url) {
        NodeContext node = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 0),
                this::deliver,
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        Server server = new Server(node, url, new ImportPolicy(List.of(URI.create("s3://lake/")), List.of()));
        reachable.put(url, server);
        server.start();
        return server;
    }

    private byte[] deliver(String url, byte[] message, Duration timeout) {
        if (Smile.read(message, Message.class) instanceof Message.Forward) {
            beforeForwarding.getAndSet(() -> {}).run();
        }
        if (delaying && Smile.read(message, Message.class) instanceof Message.Forward) {
            delayed.set(message);
            throw ErrorCode.UNAVAILABLE.error("No reply in time");
        }

        byte[] reply = Optional.ofNullable(reachable.get(url))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(url + " is down"))
                .handle(message);
        if (Smile.read(message, Message.class) instanceof Message.Forward && losingAReply.getAndSet(false)) {
            throw ErrorCode.UNAVAILABLE.error("No reply in time");
        }
        return reply;
    }
}
