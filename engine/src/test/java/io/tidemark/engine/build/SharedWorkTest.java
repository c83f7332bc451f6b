package io.tidemark.engine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.engine.commit.SharedInspection;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Work that could fall to one slot, or to the server, is spread over a worker's slots. */
class SharedWorkTest {
    private static final int SLOTS = 4;
    private static final String FOREIGN = "foreign/";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final ColumnDefinition NUMBER = new ColumnDefinition("n", "long", false);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final AtomicInteger inspectedByServer = new AtomicInteger();
    private final AtomicInteger readsOfData = new AtomicInteger();
    private final NodeContext serverNode = node(slowerThanTheWorker(), (_, message, _) -> message);
    private final Server server = new Server(serverNode, "server", new ImportPolicy(List.of(), List.of()));
    private final Worker worker =
            new Worker(node(countingReads(), (_, message, _) -> server.handle(message)), "worker", SLOTS);

    @BeforeEach
    void start() {
        server.start();
        worker.start();
        await().atMost(PATIENCE).until(() -> server.board().slots() == SLOTS);
    }

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        scheduler.close();
    }

    @Test
    void oneLargeFileIsSortedByManyTasks() {
        Schema schema = Schemas.create(List.of(NUMBER), List.of());
        TableSpec table = server.createTable(new TableDefinition("t", schema, Retention.DEFAULT))
                .spec();
        String part = new PartWriter(store, scheduler)
                .write(
                        table,
                        PartKind.ROWS,
                        LongStream.range(0, 50_000)
                                .mapToObj(n -> new Object[] {n % 7 == 0 ? null : n * 7919 % 10_007})
                                .iterator());
        server.execute("t", new Commit("r", List.of(part), List.of(), false));

        server.execute("t", new CreateIndex(new IndexPlanned("i", "i", List.of("n"), null, 0)));

        await().atMost(PATIENCE).until(() -> !server.index("t", "i").building());
        assertThat(readsOfData.get())
                .as("one for each task, and one for the footer")
                .isGreaterThan(2 * SLOTS);
        assertThat(server.reader("t").verify("i", null).exact()).isTrue();
    }

    @Test
    void theFilesOfALargeImportAreInspectedByTheWorkerUnderTheirOwnBindings() {
        inspect400Files();
        assertThat(inspectedByServer.get()).isLessThan(200);
    }

    @Test
    void theFootersOfALargeFolderAreReadByTheWorkerAndSayTheSame() {
        Schema schema = Schemas.create(
                List.of(NUMBER, new ColumnDefinition("more", "list<struct<price:decimal(9,2)>>", false)), List.of());
        List<String> files = IntStream.range(0, 1100).mapToObj(i -> FOREIGN + i).toList();
        for (int i = 0; i < files.size(); i++) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ParquetWriter writer = new ParquetWriter(schema.columns().subList(0, 1 + i % 2), bytes);
            writer.write(Arrays.copyOf(new Object[] {i % 3 == 0 ? null : 1L}, 1 + i % 2));
            writer.finish(files.get(i));
            store.put(files.get(i), bytes.toByteArray());
        }
        NodeContext shared = serverNode.during(TakeIn.partOf(serverNode.store(), true));
        NodeContext alone = serverNode.during(TakeIn.partOf(store, true));

        new FooterSteps(serverNode, new ImportPolicy(List.of(), List.of()), "t")
                .read(shared, server.board(), "new", files, 1);

        for (String file : files) {
            assertThat(shared.parquet().inspect(file, schema))
                    .isEqualTo(alone.parquet().inspect(file, schema));
            assertThat(shared.parquet().outlineOf(file))
                    .isEqualTo(alone.parquet().outlineOf(file));
        }
        assertThat(inspectedByServer.get()).isLessThan(files.size() / 4);
    }

    private void inspect400Files() {
        Schema stored = Schemas.create(List.of(NUMBER), List.of());
        Schema withPath = Schemas.create(List.of(NUMBER, new ColumnDefinition("day", "long", false)), List.of());
        List<Offer> files = IntStream.range(0, 400)
                .mapToObj(i -> new Offer(FOREIGN + i, new Binding(false, Map.of(2, Integer.toString(i)))))
                .toList();
        for (Offer file : files) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ParquetWriter writer = new ParquetWriter(stored.columns(), bytes);
            writer.write(new Object[] {1L});
            writer.finish(file.location());
            store.put(file.location(), bytes.toByteArray());
        }

        List<ParquetSource> found = new SharedInspection(serverNode, server.board(), "new", withPath).inspect(files, 2);

        assertThat(found.stream()
                        .map(source -> new Offer(
                                source.location(),
                                new Binding(false, source.binding().constants()))))
                .containsExactlyElementsOf(files);
    }

    private ObjectStore slowerThanTheWorker() {
        return new ForwardingStore(store) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                if (location.startsWith(FOREIGN) && inspectedByServer.getAndIncrement() == 0) {
                    await().atMost(PATIENCE)
                            .until(() -> server.board().queued(Lane.BUILD)
                                            + server.board().running(Lane.BUILD)
                                    <= 1);
                }
                return super.stat(location);
            }
        };
    }

    private ObjectStore countingReads() {
        return new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                if (slice.location().endsWith(".parquet")) {
                    readsOfData.incrementAndGet();
                }
                super.read(slice, etag, target, targetOffset);
            }
        };
    }

    private NodeContext node(ObjectStore itsStore, Transport transport) {
        return new NodeContext(
                scheduler,
                itsStore,
                new ReadCache(scheduler, 1 << 20),
                transport,
                new SimpleMeterRegistry(),
                Settings.DEFAULT.with(Map.of("task_rows", "16000")));
    }
}
