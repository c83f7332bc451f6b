package io.tidemark.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.http.ErrorStyle;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Security;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The route adds no round trip to those that {@code CommitBudgetTest} counts. */
class CommitRouteTest {
    private static final String FILE = "s3://lake/second.parquet";
    private static final Schema SCHEMA =
            Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));

    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
    private final ObjectStore objects = new MemoryStore();
    private volatile CompletableFuture<Boolean> fileAskedFor = CompletableFuture.completedFuture(true);

    /** It can be told to answer nothing until the file is asked for. */
    private final ObjectStore store = new ForwardingStore(objects) {
        @Override
        protected ObjectStore holder(String location) {
            if (location.equals(FILE)) {
                fileAskedFor.complete(true);
            }
            return new ForwardingStore(objects) {
                @Override
                protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                    fileAskedFor.join();
                    return request.get();
                }
            };
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            if (kind == RequestKind.LIST) {
                fileAskedFor.join();
            }
            return request.get();
        }
    };

    @ParameterizedTest
    @ValueSource(strings = {"Tidemark-Seen", "Another-Header"})
    void theFirstRequestThatASequencerWaitsForIsForTheNamedFile(String header) throws Exception {
        try (SystemScheduler scheduler = new SystemScheduler();
                Spool spool = new Spool(Optional.empty());
                HttpClient client = HttpClient.newHttpClient();
                HttpServer http = new HttpServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        Security.NONE,
                        scheduler,
                        Heap.OF_PROCESS,
                        ErrorStyle.API,
                        new SimpleMeterRegistry())) {
            NodeContext node = new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 1 << 20),
                    (url, _, _) -> {
                        throw ErrorCode.UNAVAILABLE.error(url + " is down");
                    },
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            try (Server server = new Server(node, "server", policy)) {
                server.start();
                http.serve(new WriteRoutes(
                                node,
                                server,
                                spool,
                                new FileAccess(node, server, policy),
                                new CommitLatencies(server::knownTable))
                        .routes());
                TableState seen = server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
                server.execute("t", new Commit("first", List.of(), List.of(write("s3://lake/first.parquet")), true));
                String body = "{\"request_id\": \"r\", \"upsert\": true, \"files\": [\"" + write(FILE) + "\"]}";
                HttpRequest commit = HttpRequest.newBuilder(
                                URI.create("http://127.0.0.1:" + http.port() + "/v1/tables/t/commits"))
                        .header("Content-Type", "application/json")
                        .header(header, seen.id() + ":" + seen.instant())
                        .timeout(Duration.ofMinutes(2))
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build();

                fileAskedFor = new CompletableFuture<>();
                try {
                    HttpResponse<String> reply = client.send(commit, HttpResponse.BodyHandlers.ofString());

                    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
                } finally {
                    fileAskedFor.complete(false);
                }
            }
        }
    }

    private String write(String location) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        writer.write(new Object[] {1L});
        writer.finish(location);
        objects.put(location, bytes.toByteArray());
        return location;
    }
}
