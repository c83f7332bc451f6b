package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OldVersion;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each visit to a resting table ends long before a round of cleanup is due. */
class RestingErasureTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final List<String> searched = new CopyOnWriteArrayList<>();
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
            searched.add(folder);
            return List.of();
        }
    };
    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 1 << 24),
            (_, message, _) -> this.server.handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT.with(Map.of(
                    "open_tables", "1", "idle_millis", "100", "upkeep_millis", "1200", "clean_millis", "3600000")));
    private final Server server = new Server(node, "server", new ImportPolicy(List.of(), List.of()));
    private final Worker worker = new Worker(node, "worker", 2);

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        scheduler.close();
    }

    @Test
    void oldVersionsAreErasedBeforeATableRests() {
        server.start();
        worker.start();
        TableState table = server.createTable(new TableDefinition(
                "t", Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()), Retention.DEFAULT));
        server.execute(table, new CreateIndex(new IndexPlanned("plan", "by_n", List.of("n"), null, 0)));
        // It lacks entries, so the build waits for the worker, without which no table is tidied.
        server.execute(
                table,
                new Commit(
                        "r",
                        List.of(new PartWriter(store, scheduler)
                                .write(
                                        table.spec(),
                                        PartKind.ROWS,
                                        List.<Object[]>of(new Object[] {1}).iterator())),
                        List.of(),
                        true));

        await().atMost(Duration.ofMinutes(2))
                .until(() -> new Timeline(new TableLog(store, table.id()), scheduler)
                        .fresh()
                        .state()
                        .leader()
                        .resting());

        assertThat(searched).contains(table.paths().root());
    }
}
