package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client behind a proxy commits files to a table that somebody else replaces. */
@Tag("slow")
class ProxiedCommitTest {
    @TempDir
    Path folder;

    private final HttpClient http = HttpClient.newHttpClient();
    private final AtomicBoolean repeatsAcrossAReplacement = new AtomicBoolean();
    private Site site;
    private HttpServer proxy;
    private TidemarkClient client;
    private Table table;

    @BeforeEach
    void commitOnce() throws IOException {
        site = Site.idle(folder);
        site.shell.ok("table create t id:long --key id");
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", this::relay);
        proxy.start();
        client = TidemarkClient.builder(List.of(
                        URI.create("http://127.0.0.1:" + proxy.getAddress().getPort())))
                .build();
        table = client.table("t");
        table.register("nightly", fileOf(1)).instantOrThrow();
    }

    @AfterEach
    void stop() {
        client.close();
        proxy.stop(0);
        http.close();
        site.close();
    }

    @Test
    void aCommitThatTheDroppedTableTookDoesNotGoToTheNextToo() throws IOException {
        List<String> file = fileOf(2);
        repeatsAcrossAReplacement.set(true);

        assertThatThrownBy(() -> table.register("twice", file)).hasMessageContaining("committed 'twice'");

        assertThat(site.ids("scan t")).isEmpty();
    }

    @Test
    void aLaterCallGoesToTheNextTableEvenWithAnIdThatWasUsedBefore() throws IOException {
        replaceTable();

        table.register("nightly", fileOf(2)).instantOrThrow();

        assertThat(site.ids("scan t")).containsExactly(2L);
    }

    private List<String> fileOf(long id) throws IOException {
        return List.of(site.put(id + ".parquet", id, id).toUri().toString());
    }

    private void replaceTable() {
        site.client.table("t").drop();
        site.shell.ok("table create t id:long --key id");
    }

    private void relay(HttpExchange exchange) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(site.url() + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()));
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (name.startsWith("Tidemark") || name.equalsIgnoreCase("Content-Type")) {
                request.header(name, values.getFirst());
            }
        });
        if (exchange.getRequestURI().getPath().endsWith("/commits") && repeatsAcrossAReplacement.getAndSet(false)) {
            send(request.build());
            replaceTable();
        }
        HttpResponse<byte[]> reply = send(request.build());
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(reply.statusCode(), reply.body().length);
        exchange.getResponseBody().write(reply.body());
        exchange.close();
    }

    private HttpResponse<byte[]> send(HttpRequest request) {
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }
}
