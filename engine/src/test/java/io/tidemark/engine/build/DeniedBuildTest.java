package io.tidemark.engine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DeniedBuildTest {
    @Test
    void aBuildWhoseReadsTheStoreRefusesFailsWithTheReason() {
        ObjectStore store = new MemoryStore();
        ObjectStore denying = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                throw StoreFault.ofRead(StoreFault.Kind.DENIED, slice.location(), "Access Denied");
            }
        };
        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(
                        node(scheduler, store, (_, message, _) -> message),
                        "server",
                        new ImportPolicy(List.of(), List.of()));
                Worker worker =
                        new Worker(node(scheduler, denying, (_, message, _) -> server.handle(message)), "worker", 1)) {
            server.start();
            worker.start();
            Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of());
            TableSpec table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT))
                    .spec();
            String part = new PartWriter(store, scheduler)
                    .write(
                            table,
                            PartKind.ROWS,
                            List.<Object[]>of(new Object[] {1L}).iterator());
            server.execute("t", new Commit("r", List.of(part), List.of(), false));

            server.execute("t", new CreateIndex(new IndexPlanned("i", "i", List.of("n"), null, 0)));

            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !server.index("t", "i").building());
            assertThat(server.index("t", "i").reason()).contains(".parquet", "Access Denied");
        }
    }

    private static NodeContext node(Scheduler scheduler, ObjectStore store, Transport transport) {
        return new NodeContext(
                scheduler, store, new ReadCache(scheduler, 0), transport, new SimpleMeterRegistry(), Settings.DEFAULT);
    }
}
