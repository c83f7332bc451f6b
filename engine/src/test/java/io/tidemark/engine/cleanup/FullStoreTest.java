package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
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
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FullStoreTest {
    private final ObjectStore disk = new MemoryStore();
    private volatile List<String> replaced = List.of();

    /** It has room for records, but for a new run only once the replaced files are gone. */
    private final ObjectStore store = new ForwardingStore(disk) {
        @Override
        protected ObjectStore holder(String location) {
            if (location.endsWith(".run") && disk.stat(location).isEmpty() && anyReplacedFileStays()) {
                throw ErrorCode.UNAVAILABLE.error("Cannot write " + location + ": No space left on device");
            }
            return disk;
        }
    };

    @Test
    @Timeout(300)
    void cleanDeletesReplacedFilesToMakeRoomForRewritingARun() {
        AtomicReference<Server> reached = new AtomicReference<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext node = new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 0),
                    (_, message, _) -> reached.get().handle(message),
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            try (Server server = new Server(node, "server", new ImportPolicy(List.of(), List.of()));
                    Worker worker = new Worker(node, "worker", 1)) {
                reached.set(server);
                server.start();
                worker.start();
                Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", true)), List.of("n"));
                TableSpec table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT))
                        .spec();
                for (String request : List.of("first", "second")) {
                    String part = new PartWriter(store, scheduler)
                            .write(
                                    table,
                                    PartKind.ROWS,
                                    LongStream.range(0, 100)
                                            .mapToObj(n -> new Object[] {n})
                                            .iterator());
                    server.execute("t", new Commit(request, List.of(part), List.of(), false));
                }
                server.execute("t", new Compact(true));
                server.execute("t", new CreateIndex(new IndexPlanned("i", "i", List.of("n"), null, 0)));
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> !server.index("t", "i").building());
                replaced = server.table("t")
                        .files()
                        .all()
                        .filter(file -> file.removedAt() <= server.table("t").instant())
                        .map(file -> file.source().location())
                        .toList();
                assertThat(anyReplacedFileStays()).isTrue();

                server.execute("t", new Clean(0L, false));

                assertThat(anyReplacedFileStays()).isFalse();
                assertThat(RunUpkeep.hasExpiredEntries(server.table("t"), server.index("t", "i")))
                        .isFalse();
            }
        }
    }

    private boolean anyReplacedFileStays() {
        return replaced.stream().anyMatch(location -> disk.stat(location).isPresent());
    }
}
