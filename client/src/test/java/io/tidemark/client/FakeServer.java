package io.tidemark.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A server on loopback that is healthy, and otherwise does what a test says. */
final class FakeServer implements AutoCloseable {
    private static final String SPEC =
            "{\"id\":\"%s\",\"instant\":%d,\"schema\":{\"columns\":[],\"key\":[]},\"indexes\":[]}";

    final List<String> bodies = new CopyOnWriteArrayList<>();
    final List<String> seen = new CopyOnWriteArrayList<>();

    /** Each look finds another table under the name. */
    volatile boolean replacesTable;

    volatile HttpHandler runningCalls = error(ErrorCode.NOT_FOUND);

    volatile HttpHandler health = reply(200, "{}");

    private final AtomicInteger specs = new AtomicInteger();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer server;

    /** Each request gets the next step, and the last step repeats. */
    FakeServer(HttpHandler... steps) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/health", exchange -> health.handle(exchange));
        server.createContext("/v1/calls", exchange -> runningCalls.handle(exchange));
        server.createContext("/v1/tables/t/spec", exchange -> {
            int look = specs.incrementAndGet();
            reply(200, SPEC.formatted(replacesTable ? "table-" + look : "t", look))
                    .handle(exchange);
        });
        server.createContext("/", exchange -> {
            seen.add(String.valueOf(exchange.getRequestHeaders().getFirst("Tidemark-Seen")));
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            steps[Math.min(bodies.size(), steps.length) - 1].handle(exchange);
        });
        server.setExecutor(threads);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    static HttpHandler reply(int status, String json) {
        return exchange -> {
            send(exchange, status, json);
            exchange.close();
        };
    }

    static HttpHandler error(ErrorCode code) {
        return reply(code.httpStatus(), "{\"error\":\"" + code.wireName() + "\",\"message\":\"because\"}");
    }

    /** Sends the start of a reply, and cuts the connection. */
    static HttpHandler cut(String start) {
        return exchange -> {
            send(exchange, 200, start);
            throw new IOException("cut");
        };
    }

    /** Sends the start of a reply, and nothing more until the server is closed. */
    static HttpHandler freezeAfter(String start) {
        return exchange -> {
            send(exchange, 200, start);
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
        };
    }

    static void send(HttpExchange exchange, int status, String json) throws IOException {
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.getResponseHeaders().add("Tidemark-Instant", "7");
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
        exchange.getResponseBody().flush();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
