package io.tidemark.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.Command;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The reader has the right time, and the sequencer another. */
class SkewedTimeTest {
    private final SystemScheduler right = new SystemScheduler();
    private volatile long skewMillis;
    private final MemoryStore store = new MemoryStore();
    private Server server = newServer();
    private final TimeTravel travel = new TimeTravel(server, right);
    private final AtomicInteger columns = new AtomicInteger();

    @AfterEach
    void stop() {
        server.close();
        right.close();
    }

    @Test
    void aSlowSequencerGivesOneInstantForOneTime() {
        begin(-1500);
        change();
        Instant moment = Instant.ofEpochMilli(right.nowMillis());
        long first = travel.instantAt(server.table("t"), moment);
        change();
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(first);
    }

    @Test
    void aTableWithNoSequencerGoesByTheClockOfItsNextOne() {
        begin(-1500);
        Instant moment = Instant.ofEpochMilli(right.nowMillis());
        long first = travel.instantAt(server.table("t"), moment);
        change();
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(first);
    }

    @Test
    void aFastSequencersOwnTimeIsNotTheFuture() {
        begin(600_000);
        long instant = change();
        assertThat(travel.instantAt(server.table("t"), timeOf(instant))).isEqualTo(instant);
    }

    @Test
    void aTimeThatCommitsStillGetIsUnavailable() {
        begin(600_000);
        Instant moment = timeOf(change());
        skewMillis = 0;
        assertThatThrownBy(() -> travel.instantAt(server.table("t"), moment))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
                .hasMessageContaining("clock");
    }

    @Test
    void aTimeThatWasAnsweredNeedsNoSequencer() {
        begin(0);
        long instant = change();
        Instant moment = timeOf(instant);
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(instant);
        server.handOver();
        // To ask would now end in an error, by this clock or for lack of a sequencer.
        skewMillis = -600_000;
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(instant);
    }

    @Test
    void anAnswerStandsWhenTheClockIsSetBack() {
        begin(-600_000);
        long instant = change();
        skewMillis = 0;
        Instant moment = Instant.ofEpochMilli(right.nowMillis());
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(instant);
        skewMillis = -60_000;
        change();
        change();
        skewMillis = 0;
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(instant);
    }

    @Test
    void anAnswerStandsAfterATakeoverByASlowerClock() {
        begin(-600_000);
        long instant = change();
        skewMillis = 0;
        Instant moment = Instant.ofEpochMilli(right.nowMillis());
        assertThat(travel.instantAt(server.table("t"), moment)).isEqualTo(instant);
        skewMillis = -60_000;
        server.handOver();
        server.close();
        server = newServer();
        server.start();
        change();
        skewMillis = 0;
        assertThat(new TimeTravel(server, right).instantAt(server.table("t"), moment))
                .isEqualTo(instant);
    }

    private Server newServer() {
        return new Server(
                new NodeContext(
                        new Skewed(),
                        store,
                        new ReadCache(right, 0),
                        (url, message, timeout) -> message,
                        new SimpleMeterRegistry(),
                        Settings.DEFAULT),
                "server",
                new ImportPolicy(List.of(), List.of()));
    }

    private void begin(long skew) {
        skewMillis = skew;
        server.start();
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
        server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
    }

    private long change() {
        Schema wider = Schemas.withColumn(
                server.table("t").header().schema(),
                new ColumnDefinition("c" + columns.incrementAndGet(), "long", false));
        return server.execute("t", (Command)
                leader -> leader.term().record(new ColumnAdded(wider)).instant());
    }

    private Instant timeOf(long instant) {
        return Instant.ofEpochMilli(
                server.table("t").history().floorEntry(instant).getValue().timeMillis());
    }

    private final class Skewed implements Scheduler {
        @Override
        public long nowMillis() {
            return right.nowMillis() + skewMillis;
        }

        @Override
        public long nanoTime() {
            return right.nanoTime();
        }

        @Override
        public RandomGenerator random() {
            return right.random();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return right.fork(work);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return right.awaitDone(future, timeout);
        }
    }
}
