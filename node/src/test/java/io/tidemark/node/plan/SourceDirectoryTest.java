package io.tidemark.node.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.timeline.catalog.marked.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SourceDirectoryTest {
    @Test
    void aTableWithNoEntryGetsOneAndIsThenFoundByOneRequest() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            MemoryStore store = new MemoryStore();
            CountingStore counted = new CountingStore(store);
            Function<ObjectStore, NodeContext> on = some -> new NodeContext(
                    scheduler,
                    some,
                    new ReadCache(scheduler, 0),
                    (_, message, _) -> message,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            ImportPolicy policy = new ImportPolicy(List.of(), List.of());
            for (int i = 0; i < 200; i++) {
                String id = "%032x".formatted(i);
                new TableLog(store, id)
                        .create(
                                new TableHeader(
                                        id, "t" + i, new Schema(List.of(), List.of()), Retention.DEFAULT, false),
                                0);
                new LiveNames(store).add("t" + i, id);
            }
            try (Server server = new Server(on.apply(store), "server", policy)) {
                SourceDirectory directory = new SourceDirectory(on.apply(store), server, policy);
                SourceId source = new SourceId(false, new UUID(0, 7).toString(), "/elsewhere");
                await().until(() -> directory.stored(source).equals(List.of("t7")));

                assertThat(new SourceDirectory(on.apply(counted), server, policy).stored(source))
                        .containsExactly("t7");
                assertThat(counted.counts().values().stream()
                                .mapToLong(CountingStore.Count::requests)
                                .sum())
                        .isEqualTo(1);
                assertThat(server.knownTables()).isEmpty();
            }
        }
    }
}
