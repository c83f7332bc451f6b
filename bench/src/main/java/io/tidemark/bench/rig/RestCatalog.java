package io.tidemark.bench.rig;

import com.sun.net.httpserver.HttpExchange;
import io.tidemark.core.Scheduler;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/** Shows a benchmark's sources to their followers as a REST catalog does, with a delay. Nobody commits through it. */
public final class RestCatalog implements AutoCloseable {
    private final Scheduler scheduler;
    private final Duration delay;
    private final Map<String, Supplier<TableMetadata>> tablesByPath = new ConcurrentHashMap<>();
    private final SmallServer server;

    RestCatalog(String host, int port, Duration delay, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.delay = delay;
        this.server = new SmallServer(host, port, this::answer);
    }

    /** @param name a namespace, a dot and the table's name */
    public void show(String name, Supplier<TableMetadata> current) {
        tablesByPath.put("/v1/namespaces/" + name.replace(".", "/tables/"), current);
    }

    URI uri() {
        return server.uri();
    }

    @Override
    public void close() {
        server.close();
    }

    private void answer(HttpExchange exchange) throws IOException {
        // The catalog looks at the table midway, so its reply can be out of date when it arrives.
        scheduler.sleep(delay.dividedBy(2));
        String path = exchange.getRequestURI().getPath();
        Supplier<TableMetadata> table = tablesByPath.get(path);
        TableMetadata current = table == null ? null : table.get();
        scheduler.sleep(delay.dividedBy(2));
        if (current != null) {
            load(exchange, current);
        } else if (path.equals("/v1/config")) {
            send(exchange, 200, "{\"defaults\":{},\"overrides\":{}}");
        } else {
            send(
                    exchange,
                    404,
                    ErrorResponseParser.toJson(ErrorResponse.builder()
                            .responseCode(404)
                            .withType("NoSuchTableException")
                            .withMessage("There is nothing at " + path)
                            .build()));
        }
    }

    private static void load(HttpExchange exchange, TableMetadata current) throws IOException {
        boolean onlyRefs = "snapshots=refs".equals(exchange.getRequestURI().getQuery());
        String tag = '"' + current.metadataFileLocation() + (onlyRefs ? "#refs" : "") + '"';
        exchange.getResponseHeaders().set("ETag", tag);
        if (tag.equals(exchange.getRequestHeaders().getFirst("If-None-Match"))) {
            exchange.sendResponseHeaders(304, -1);
            return;
        }
        TableMetadata shown = onlyRefs
                ? TableMetadata.buildFrom(current)
                        .withMetadataLocation(current.metadataFileLocation())
                        .suppressHistoricalSnapshots()
                        .build()
                : current;
        send(
                exchange,
                200,
                LoadTableResponseParser.toJson(
                        LoadTableResponse.builder().withTableMetadata(shown).build()));
    }

    private static void send(HttpExchange exchange, int status, String json) throws IOException {
        SmallServer.sendJson(exchange, status, json.getBytes(StandardCharsets.UTF_8));
    }
}
