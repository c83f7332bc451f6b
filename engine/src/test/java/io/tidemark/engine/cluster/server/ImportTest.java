package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.Retention;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ImportTest {
    private static final String FOLDER = "file:///lake/";
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of());

    private final ObjectStore store = new MemoryStore();
    private final Set<Thread> footerReaders = ConcurrentHashMap.newKeySet();
    private final Queue<Slice> reads = new ConcurrentLinkedQueue<>();

    /** Hundreds of threads that never wait would starve the server's pings. */
    @Test
    void fewThreadsReadTheFootersInAFolder() {
        List<String> files = IntStream.range(0, 300).mapToObj(this::writeFile).toList();
        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(
                        context(scheduler), "only", new ImportPolicy(List.of(URI.create(FOLDER)), List.of()))) {
            server.start();
            server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));

            server.execute("t", new Commit("import", List.of(), files, false));

            assertThat(server.table("t").files().live().rows()).isEqualTo(files.size());
            assertThat(footerReaders).hasSizeBetween(2, 8);
        }
    }

    @Test
    void workersReadMostFootersOfALargeImportAndTheFilesKeepTheirOrder() {
        List<String> files = IntStream.range(0, 2000).mapToObj(this::writeFile).toList();
        CountingStore ofWorker = new CountingStore(store);

        withWorker(ofWorker, server -> {
            server.execute("t", new Commit("import", List.of(), files, false));

            assertThat(server.table("t")
                            .retainedFiles()
                            .map(file -> file.source().location()))
                    .isEqualTo(files);
            assertThat(ofWorker.count(RequestKind.READ).requests()).isGreaterThan(files.size() / 4);
        });
    }

    @Test
    void theServerReadsTheFilesThatAWorkerCannotSeeAndNamesABadOne() {
        List<String> files = IntStream.range(0, 1100).mapToObj(this::writeFile).toList();
        store.put(FOLDER + "bad.parquet", new byte[100]);
        ObjectStore blind = new ForwardingStore(store) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                return Optional.empty();
            }
        };

        withWorker(blind, server -> {
            List<String> withBad = Stream.concat(Stream.of(FOLDER + "bad.parquet"), files.stream())
                    .toList();
            assertThatThrownBy(() -> server.execute("t", new Commit("first", List.of(), withBad, false)))
                    .hasMessageContaining("bad.parquet")
                    .hasMessageContaining("PAR1");
            server.execute("t", new Commit("second", List.of(), files, false));

            assertThat(server.table("t").files().live().rows()).isEqualTo(files.size());
        });
    }

    /** A request for each column made these the slowest of all commits. */
    @Test
    void aCommitReadsItsSmallFileInOneRequest() {
        Schema keyed = Schemas.create(
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("text", "string", true)),
                List.of("id"));
        String location = FOLDER + "batch.parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(keyed.columns(), bytes);
        new Random(1).longs(40_000).forEach(id -> writer.write(new Object[] {id, Long.toString(id * id, 36)}));
        writer.finish(location);
        store.put(location, bytes.toByteArray());
        assertThat(bytes.size()).isBetween(512 << 10, 4 << 20);

        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(
                        context(scheduler), "only", new ImportPolicy(List.of(URI.create(FOLDER)), List.of()))) {
            server.start();
            server.createTable(new TableDefinition("t", keyed, Retention.DEFAULT));

            server.execute("t", new Commit("batch", List.of(), List.of(location), true));

            assertThat(server.table("t").tail().keyCount()).isEqualTo(40_000);
            assertThat(reads).containsExactly(new Slice(location, 0, bytes.size()));
        }
    }

    private void withWorker(ObjectStore itsStore, Consumer<Server> test) {
        try (SystemScheduler scheduler = new SystemScheduler();
                Server server = new Server(
                        context(scheduler), "http://only", new ImportPolicy(List.of(URI.create(FOLDER)), List.of()));
                Worker worker = new Worker(
                        new NodeContext(
                                scheduler,
                                itsStore,
                                new ReadCache(scheduler, 1 << 24),
                                (_, message, _) -> server.handle(message),
                                new SimpleMeterRegistry(),
                                Settings.DEFAULT),
                        "worker",
                        4)) {
            server.start();
            server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
            worker.start();
            while (server.board().slots() == 0) {
                scheduler.sleep(Duration.ofMillis(10));
            }
            test.accept(server);
        }
    }

    private String writeFile(int number) {
        String location = FOLDER + number + ".parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        writer.write(new Object[] {(long) number});
        writer.finish(location);
        store.put(location, bytes.toByteArray());
        return location;
    }

    private NodeContext context(SystemScheduler scheduler) {
        ObjectStore watched = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (slice.location().startsWith(FOLDER)) {
                    reads.add(slice);
                    footerReaders.add(Thread.currentThread());
                    // Keeps this thread busy while the others start.
                    scheduler.sleep(Duration.ofMillis(5));
                }
                super.read(slice, etag, target, targetOffset);
            }
        };
        Transport none = (url, message, timeout) -> {
            throw ErrorCode.UNAVAILABLE.error(url + " is down");
        };
        return new NodeContext(
                scheduler,
                watched,
                new ReadCache(scheduler, 1 << 24),
                none,
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
    }
}
