package io.tidemark.bench.rig;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The JDK's HTTP server, for what a benchmark serves beside its store. */
public final class SmallServer implements AutoCloseable {
    static {
        // Otherwise each reply waits 40 ms for the acknowledgement of its headers.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final String host;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer http;

    /** @param port zero takes a free one */
    public SmallServer(String host, int port, HttpHandler handler) {
        this.host = host;
        try {
            this.http = HttpServer.create(new InetSocketAddress(host, port), 0, "/", exchange -> {
                try (exchange) {
                    handler.handle(exchange);
                }
            });
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot listen on " + host + ":" + port + ": " + e, e);
        }
        http.setExecutor(threads);
        http.start();
    }

    public static void sendJson(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    public URI uri() {
        return URI.create("http://" + host + ":" + http.getAddress().getPort());
    }

    @Override
    public void close() {
        http.stop(0);
        threads.shutdownNow();
    }
}
