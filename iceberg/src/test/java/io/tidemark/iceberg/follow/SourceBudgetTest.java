package io.tidemark.iceberg.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapQueue;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What sources cost a server and their catalog, for each way in which a catalog tells a version. */
class SourceBudgetTest {
    private static final String LAKE = "s3://lake/";
    private static final long HEAP_BYTES = 64 << 20;

    private final class Process implements Scheduler {
        @Override
        public long nowMillis() {
            return threads.nowMillis();
        }

        @Override
        public long nanoTime() {
            return threads.nanoTime() + skippedNanos.get();
        }

        @Override
        public RandomGenerator random() {
            return threads.random();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return threads.fork(work);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return threads.awaitDone(future, timeout);
        }

        @Override
        public Heap heap() {
            return heap;
        }
    }

    private final SystemScheduler threads = new SystemScheduler();
    private final Heap heap = new Heap(HEAP_BYTES);
    private final AtomicLong skippedNanos = new AtomicLong();
    private final ObjectStore objects = new MemoryStore();
    private final Map<String, String> currentFiles = new ConcurrentHashMap<>();
    private final AtomicInteger wholeLoads = new AtomicInteger();
    private final AtomicInteger connections = new AtomicInteger();
    private final Map<String, WeakReference<TableMetadata>> parsed = new ConcurrentHashMap<>();
    private volatile boolean throttling;
    private HttpServer rest;
    private Connection database;
    private String jdbcUri;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException, SQLException {
        rest = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        rest.createContext("/", this::answer);
        rest.start();
        jdbcUri = "jdbc:sqlite:" + folder.resolve("catalog.db") + "?synchronous=OFF";
        database = DriverManager.getConnection(jdbcUri);
        sql("create table iceberg_tables (catalog_name, table_namespace, table_name primary key, metadata_location,"
                + " previous_metadata_location)");
    }

    @AfterEach
    void stop() throws SQLException {
        rest.stop(0);
        database.close();
        threads.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rest", "hadoop", "jdbc"})
    void aRestingSourceIsReadOnceForEachChangeAndKeepsNoHistory(String type) {
        // More than Iceberg's REST client keeps.
        List<SourceName> names = commitTo(110, 3);
        try (IcebergSources sources = sources(type)) {
            List<String> marks = names.stream().map(sources::mark).toList();
            long loads = sources.loads();

            assertThat(names.stream().map(sources::mark)).containsExactlyElementsOf(marks);
            assertThat(sources.loads() - loads).isEqualTo(names.size());
            assertThat(wholeLoads).hasValue(names.size());
            assertThat(histories()).isZero();

            SourceName changed = commit("t0", 2, 4);
            String mark = sources.mark(changed);
            assertThat(mark).isNotEqualTo(marks.getFirst());
            assertThat(sources.look(changed).mark()).isEqualTo(mark);
            assertThat(wholeLoads).hasValue(names.size() + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rest", "hadoop", "jdbc"})
    void sourcesInUseKeepWhatFitsTheirAccountUntilTheyAreIdle(String type) {
        List<SourceName> names = commitTo(16, 2000);
        try (IcebergSources sources = sources(type)) {
            sources.look(names.getFirst());
            sources.look(names.getFirst());
            assertThat(wholeLoads).hasValue(1);
            long each = heap.heldOf(HeapAccount.SOURCE_METADATA);
            long account = heap.sizeOf(HeapAccount.SOURCE_METADATA);
            assertThat(each * names.size()).isGreaterThan(account);

            for (SourceName name : names) {
                assertThat(sources.look(name).current().id()).isEqualTo(2000);
                assertThat(sources.needsWholeLoad(name)).isFalse();
            }
            assertThat(heap.heldOf(HeapAccount.SOURCE_METADATA)).isBetween(each, account);
            assertThat(histories()).isBetween(1L, account / each);
            assertThat(heap.heldOf(HeapAccount.SOURCE_LOADS)).isZero();

            skippedNanos.addAndGet(2 * KeptMetadata.KEPT_UNUSED.toNanos());
            assertThat(names).allMatch(sources::needsWholeLoad);
            sources.look(commit("small", 1, 1));
            assertThat(histories()).isOne();
            assertThat(heap.heldOf(HeapAccount.SOURCE_METADATA)).isLessThan(each / 100);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rest", "hadoop", "jdbc"})
    void aLoadWaitsForItsMemory(String type) {
        SourceName name = commit("t", 1, 8000);
        try (IcebergSources sources = sources(type)) {
            CompletableFuture<String> mark;
            try (Heap.Claim others = heap.claim(HeapAccount.ALL);
                    Heap.Claim lead = heap.claim(HeapAccount.SOURCE_LOADS)) {
                others.set(HEAP_BYTES);
                threads.await(lead.queueFor(1 << 20, HeapQueue.Rule.GROWTH).granted());
                mark = threads.fork(() -> sources.mark(name));
                while (heap.waiting() == 0 && !mark.isDone()) {
                    Thread.onSpinWait();
                }
                assertThat(mark).isNotDone();
            }
            assertThat(threads.await(mark)).isEqualTo(sources.look(name).mark());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rest", "hadoop", "jdbc"})
    void aServerThatStartsReadsOnlyTheSourcesThatHaveChanged(String type) {
        SourceName name = commit("t", 1, 3);
        try (IcebergSources last = sources(type);
                IcebergSources next = sources(type)) {
            String mark = last.look(name).mark();
            assertThat(last.versionWith(name, "behind")).isEmpty();
            next.recall(name, mark, last.versionWith(name, mark).orElseThrow());

            assertThat(next.mark(name)).isEqualTo(mark);
            assertThat(wholeLoads).hasValue(1);
            commit("t", 2, 4);
            assertThat(next.mark(name)).isNotEqualTo(mark);
        }
    }

    @Test
    void aTableWithNoCatalogThatIsMadeAnewUnderItsOldFileNameIsSeen() {
        SourceName name = commit("t", 1, 3);
        try (IcebergSources sources = sources("hadoop")) {
            assertThat(sources.look(name).current().id()).isEqualTo(3);
            objects.delete(List.of(currentFiles.get("t")));
            commit("t", 1, 4);

            assertThat(sources.look(name).current().id()).isEqualTo(4);
        }
    }

    @Test
    void aCatalogThatThrottlesGetsNoNewClientsAndSendsNothingAgain() {
        List<SourceName> names = commitTo(8, 3);
        try (IcebergSources sources = sources("rest")) {
            threads.map(names, names.size(), sources::look);
            int connected = connections.get();
            throttling = true;
            threads.map(
                    names,
                    names.size(),
                    name -> assertThatThrownBy(() -> sources.look(name))
                            .hasMessageContaining("Slow down")
                            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE));
            assertThat(sources.loads()).isEqualTo(2L * names.size());
            throttling = false;
            names.forEach(sources::look);

            assertThat(connections).hasValue(connected);
            assertThat(wholeLoads).hasValue(names.size());
        }
    }

    private long histories() {
        System.gc();
        return parsed.values().stream().filter(held -> held.get() != null).count();
    }

    private IcebergSources sources(String type) {
        String uri = type.equals("jdbc")
                ? jdbcUri
                : "http://127.0.0.1:" + rest.getAddress().getPort();
        ObjectStore counting = new ForwardingStore(objects) {
            @Override
            public byte[] get(String location) {
                wholeLoads.addAndGet(location.endsWith(".json") ? 1 : 0);
                return super.get(location);
            }
        };
        return new IcebergSources(
                Map.of("lake", Map.of("type", type, "uri", uri, "warehouse", LAKE)),
                counting,
                _ -> new ImportPolicy(List.of(URI.create(LAKE)), List.of()),
                new Process(),
                (name, metadata) -> parsed.put(name.table(), new WeakReference<>(metadata)));
    }

    private List<SourceName> commitTo(int tables, int snapshots) {
        return IntStream.range(0, tables)
                .mapToObj(table -> commit("t" + table, 1, snapshots))
                .toList();
    }

    private SourceName commit(String table, int version, int snapshots) {
        String place = LAKE + "db/" + table;
        ObjectNode metadata = (ObjectNode) Json.parse(TableMetadataParser.toJson(TableMetadata.newTableMetadata(
                new Schema(optional(1, "id", Types.LongType.get())), PartitionSpec.unpartitioned(), place, Map.of())));
        ArrayNode all = metadata.put("current-snapshot-id", snapshots)
                .put("last-sequence-number", snapshots)
                .putArray("snapshots");
        for (int id = 1; id <= snapshots; id++) {
            all.addObject()
                    .put("snapshot-id", id)
                    .put("sequence-number", id)
                    .put("timestamp-ms", id)
                    .put("manifest-list", place + "/metadata/snap-" + id + ".avro")
                    .putObject("summary")
                    .put("operation", "append");
        }
        metadata.remove("refs");
        String file = place + "/metadata/v" + version + ".metadata.json";
        objects.putIfAbsent(file, metadata.toString().getBytes(UTF_8));
        currentFiles.put(table, file);
        sql("insert or replace into iceberg_tables values ('lake', 'db', '" + table + "', '" + file + "', null)");
        return new SourceName("lake", "db." + table);
    }

    private void sql(String text) {
        try (Statement statement = database.createStatement()) {
            statement.execute(text);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void answer(HttpExchange request) throws IOException {
        try (request) {
            String path = request.getRequestURI().getPath();
            request.getResponseHeaders().add("Connection", "close");
            if (path.endsWith("/config")) {
                connections.incrementAndGet();
                reply(request, 200, "{\"defaults\":{},\"overrides\":{}}");
            } else if (throttling) {
                reply(request, 429, "{\"error\":{\"message\":\"Slow down\",\"type\":\"SlowDown\",\"code\":429}}");
            } else {
                String file = currentFiles.get(path.substring(path.lastIndexOf('/') + 1));
                request.getResponseHeaders().add("ETag", '"' + file + '"');
                if (('"' + file + '"').equals(request.getRequestHeaders().getFirst("If-None-Match"))) {
                    request.sendResponseHeaders(304, -1);
                } else {
                    wholeLoads.incrementAndGet();
                    reply(
                            request,
                            200,
                            "{\"metadata-location\":\"" + file + "\",\"metadata\":"
                                    + new String(objects.get(file), UTF_8) + "}");
                }
            }
        }
    }

    private static void reply(HttpExchange request, int status, String text) throws IOException {
        byte[] body = text.getBytes(UTF_8);
        request.sendResponseHeaders(status, body.length);
        request.getResponseBody().write(body);
    }
}
