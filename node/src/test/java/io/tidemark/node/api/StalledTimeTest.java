package io.tidemark.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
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
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StalledTimeTest {
    private final CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private volatile boolean stalling;

    @Test
    void aReadByTimeWaitsForThePutThatWasUnderWayThen() {
        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(context(scheduler), "server", new ImportPolicy(List.of(), List.of()))) {
            server.start();
            Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
            server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
            Command widen = leader -> {
                stalling = true;
                Schema wider = Schemas.withColumn(schema, new ColumnDefinition("more", "long", false));
                return leader.term().record(new ColumnAdded(wider)).instant();
            };
            CompletableFuture<Long> widened = scheduler.fork(() -> server.execute("t", widen));
            scheduler.await(stalled);

            Instant moment = Instant.ofEpochMilli(scheduler.nowMillis());
            CompletableFuture<Long> found =
                    scheduler.fork(() -> new TimeTravel(server, scheduler).instantAt(server.table("t"), moment));
            scheduler.awaitDone(found, Duration.ofMillis(300));
            released.complete(true);

            assertThat(scheduler.await(found)).isEqualTo(scheduler.await(widened));
        }
    }

    private NodeContext context(SystemScheduler scheduler) {
        ObjectStore store = new ForwardingStore(new MemoryStore()) {
            @Override
            public void put(String location, byte[] bytes) {
                stall(location);
                super.put(location, bytes);
            }

            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                stall(location);
                return super.putIfAbsent(location, bytes);
            }

            private void stall(String location) {
                if (stalling && location.contains("-slot-")) {
                    stalled.complete(true);
                    scheduler.await(released);
                }
            }
        };
        return new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 0),
                (url, message, timeout) -> message,
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
    }
}
