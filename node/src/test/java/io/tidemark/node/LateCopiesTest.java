package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.Heap;
import io.tidemark.core.SystemScheduler;
import io.tidemark.node.api.IcebergRoutes;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests with no guard of their own, which a frozen server reads only after their clients have given up. */
class LateCopiesTest {
    private static final String NEW_INDEX = "{'name': 'new', 'columns': ['n']}";

    @TempDir
    Path dir;

    private final Semaphore frozen = new Semaphore(0);
    private final Semaphore thaw = new Semaphore(0);

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final HttpServer freezing = new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Security.NONE,
            scheduler,
            new Heap(1 << 24),
            IcebergRoutes::errorReply,
            new SimpleMeterRegistry());
    private TestCluster cluster;
    private Api api;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        Node node = cluster.start("server", Map.of());
        api = new Api(node.url());
        api.createTable("t", "", "n int").write("n\n1\n");
        // With no worker it stays building.
        api.table("t").post("/indexes", "{'name': 'i', 'columns': ['n']}").ok();
        freezing.serve(node.routes().stream()
                .map(route -> Route.of(route.method(), route.path(), route.lane(), exchange -> {
                    frozen.release();
                    thaw.acquireUninterruptibly();
                    route.action().handle(exchange);
                }))
                .toList());
    }

    @AfterEach
    void stop() {
        freezing.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "POST /v1/tables | {'name': 'u', 'columns': [{'name': 'n', 'type': 'int'}]}",
                "DELETE /v1/tables/t | \"\"",
                "POST /v1/tables/t/indexes | " + NEW_INDEX,
                "DELETE /v1/tables/t/indexes/i | \"\"",
                "POST /v1/tables/t/indexes/i/abort | {}",
                "POST /v1/tables/t/indexes/i/limit | {'max_rows_per_second': 1}",
                "POST /v1/tables/t/columns | {'name': 'm', 'type': 'int'}",
                "POST /v1/tables/t/clean | {'retain_seconds': 0}",
                "POST /v1/tables/t/commits | {'request_id': 'r', 'files': ['file:///a.parquet']}",
                "POST /iceberg/imports | {'table': 'u', 'source': 'file:///a', 'format': 'parquet'}",
                "POST /iceberg/v1/namespaces | {'namespace': ['sales']}",
                "POST /iceberg/v1/namespaces/default/properties | {'updates': {'a': 'b'}}",
                "POST /iceberg/v1/namespaces/default/tables | {'name': 'u', 'schema': {'type': 'struct', 'fields': [{'id': 1, 'name': 'n', 'required': false, 'type': 'int'}]}}",
                "POST /iceberg/v1/namespaces/default/tables/t | {'requirements': [], 'updates': [{'action': 'set-properties', 'updates': {'a': 'b'}}]}",
                "DELETE /iceberg/v1/namespaces/default/tables/t | \"\""
            })
    void anAbandonedRequestChangesNothing(String request, String body) throws IOException {
        try (Socket socket = sendAndFreeze(request, body)) {
            // Unlike a close, this lets the test read the reply.
            socket.shutdownOutput();
            assertThat(thawAndRead(socket)).contains("closed", "connection").doesNotContain(" 200 ");
        }
        assertThat(api.get("/v1/tables").ok().get("tables")).hasToString("[\"t\"]");
        assertThat(api.table("t").get("/indexes").ok().findValuesAsText("state"))
                .containsExactly("building");
    }

    @Test
    void aClientThatPipelinesIsServedAndToldToSendTheRestAgain() throws IOException {
        try (Socket socket = sendAndFreeze("POST /v1/tables/t/indexes", NEW_INDEX)) {
            write(socket, "GET /health", "", "");
            assertThat(thawAndRead(socket))
                    .contains(" 200 ", "Connection: close")
                    .containsOnlyOnce("HTTP/1.1");
        }
        api.table("t").get("/indexes/new").ok();
    }

    private Socket sendAndFreeze(String request, String body) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), freezing.port());
        socket.setTcpNoDelay(true);
        // These are refused at once with no header.
        write(
                socket,
                request,
                request.matches(".*/(limit|clean)")
                        ? "Tidemark-Seen: "
                                + api.table("t").asSeenNow().headers().get("Tidemark-Seen") + "\r\n"
                        : "",
                body);
        frozen.acquireUninterruptibly();
        return socket;
    }

    private static void write(Socket socket, String request, String headers, String body) throws IOException {
        String head = request + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "Content-Length: " + body.length()
                + "\r\n\r\n";
        socket.getOutputStream().write((head + body.replace('\'', '"')).getBytes(StandardCharsets.UTF_8));
    }

    private String thawAndRead(Socket socket) throws IOException {
        thaw.release();
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
