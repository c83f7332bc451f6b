package io.tidemark.engine.cleanup;

import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.format.part.HashPrefix;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ListPage;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AbsentUploadStoreTest {
    @Test
    void theOtherStoresGarbageStillGoes() {
        ObjectStore store = new ForwardingStore(new MemoryStore()) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                if (folder.endsWith("/uploads/")) {
                    throw ErrorCode.UNAVAILABLE.error("It is away");
                }
                return super.list(folder, limit);
            }

            @Override
            public ListPage page(String folder, String from, int limit) {
                var _ = list(folder, 1);
                return super.page(folder, from, limit);
            }
        };
        AtomicReference<Server> reached = new AtomicReference<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext node = new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 0),
                    (_, message, _) -> reached.get().handle(message),
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT.with(Map.of("clean_millis", "100")));
            try (Server server = new Server(node, "server", new ImportPolicy(List.of(), List.of()));
                    Worker worker = new Worker(node, "worker", 1)) {
                reached.set(server);
                server.start();
                worker.start();
                Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of());
                TableState table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT));
                String orphan = HashPrefix.tagged(table.paths().workPrefix(table.instant()) + "orphan.run");
                store.put(orphan, new byte[1]);

                await().atMost(Duration.ofMinutes(2))
                        .until(() -> store.stat(orphan).isEmpty());
            }
        }
    }
}
