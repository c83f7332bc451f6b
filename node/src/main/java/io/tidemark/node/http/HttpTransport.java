package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Transport;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the engine's messages to other nodes' {@link #route}. */
public final class HttpTransport implements Transport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpTransport.class);
    private static final String PATH = "/internal/v1/call";
    private static final String MEDIA_TYPE = "application/octet-stream";

    private final HttpClient client;
    private final Optional<String> token;
    private final Set<String> misconfigured = ConcurrentHashMap.newKeySet();

    public HttpTransport(Security security) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        security.clientTls().ifPresent(builder::sslContext);
        client = builder.build();
        token = security.token();
    }

    /** The receiving end. */
    public static Route route(UnaryOperator<byte[]> handler) {
        return Route.of(
                "POST",
                PATH,
                Lane.INTERNAL,
                exchange -> exchange.send(MEDIA_TYPE, handler.apply(exchange.bodyBytes())));
    }

    @Override
    public byte[] call(String url, byte[] message, Duration timeout) {
        return send(
                url,
                HttpRequest.newBuilder(URI.create(url + PATH)).POST(HttpRequest.BodyPublishers.ofByteArray(message)),
                timeout);
    }

    public boolean healthy(String url, Duration timeout) {
        try {
            send(url, HttpRequest.newBuilder(URI.create(url + "/health")), timeout);
            return true;
        } catch (TidemarkException down) {
            return false;
        }
    }

    private byte[] send(String url, HttpRequest.Builder request, Duration timeout) {
        token.ifPresent(secret -> request.header("Authorization", Guard.authorization(secret)));
        // The client's own time-out ends at the headers, and a node can freeze after sending those.
        CompletableFuture<HttpResponse<byte[]>> pending =
                client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> reply = pending.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (reply.statusCode() == 200) {
                return reply.body();
            }
            if (reply.statusCode() == ErrorCode.UNAUTHORIZED.httpStatus()) {
                warnOnce(url, "it refuses this node's token");
            }
            throw unavailable(url, new String(reply.body(), StandardCharsets.UTF_8));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof javax.net.ssl.SSLHandshakeException handshake) {
                warnOnce(url, handshake.toString());
            }
            throw unavailable(url, String.valueOf(e.getCause()));
        } catch (TimeoutException e) {
            throw unavailable(url, "no reply in " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw unavailable(url, "this node is stopping");
        } finally {
            if (!pending.isDone()) {
                pending.cancel(true);
            }
        }
    }

    /** Callers retry quietly, which would hide a mistake that no retry mends. */
    private void warnOnce(String url, String problem) {
        if (misconfigured.add(url)) {
            LOG.warn("Cannot call {}: {}", url, problem);
        }
    }

    private static TidemarkException unavailable(String url, String problem) {
        return ErrorCode.UNAVAILABLE.error("Cannot call " + url + ": " + problem);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
