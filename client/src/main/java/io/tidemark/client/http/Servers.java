package io.tidemark.client.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.RetryPolicy;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.MediaType;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to one of a cluster's servers, and again to another while the answer is {@code unavailable}.
 *
 * <p>A frozen server accepts connections and never answers, and a time-out cannot tell it from a slow request. So a
 * call that waits probes its server, and moves on once that is silent while another one answers.
 */
public final class Servers {
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(5);
    private static final Duration LAST_BACKOFF = Duration.ofMillis(250);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STREAM_SILENCE = Duration.ofSeconds(10);
    private static final int OK = 200;
    private static final int MAX_ERROR_BYTES = 1 << 16;

    /** Takes over a successful reply. Until it returns, a failure still leads to another attempt. */
    public interface Reader<T> {
        T read(Reply reply) throws IOException;
    }

    private final HttpClient http;
    private final List<Endpoint> endpoints;
    private final @Nullable String token;
    private final Duration patience;
    private final RetryPolicy<Object> retries;
    private final AtomicInteger turn =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    public Servers(List<URI> urls, @Nullable String token, @Nullable SSLContext tls, Duration patience) {
        if (urls.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot connect: give at least one server URL");
        }
        if (token != null && !token.matches("[!-~]+")) {
            throw ErrorCode.INVALID.error("Invalid token: it must be printable ASCII with no spaces");
        }
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                // Nothing here blocks, and each hand-over between threads would add to the call's time.
                .executor(Runnable::run);
        this.http = (tls == null ? builder : builder.sslContext(tls)).build();
        this.endpoints = urls.stream().map(url -> new Endpoint(http, url)).toList();
        this.token = token;
        this.patience = patience;
        this.retries = RetryPolicy.builder()
                .handleIf(failure -> failure instanceof TidemarkException known
                        && known.code() == ErrorCode.UNAVAILABLE
                        && !Thread.currentThread().isInterrupted())
                .withBackoff(FIRST_BACKOFF, LAST_BACKOFF)
                .withJitter(0.25)
                .withMaxAttempts(-1)
                .withMaxDuration(patience)
                .build();
    }

    public JsonNode json(Call call) {
        return send(call, reply -> {
            byte[] body = reply.readAllBytes();
            return Json.MAPPER.readTree(body);
        });
    }

    /** Throws {@link RepeatFailedException} for an error that follows an attempt with an unknown outcome. */
    public <T> T send(Call call, Reader<T> reader) {
        AtomicBoolean inDoubt = new AtomicBoolean();
        AtomicInteger position = new AtomicInteger(turn.getAndIncrement());
        try {
            return Failsafe.with(retries).get(() -> attempt(choose(position), call, reader, inDoubt));
        } catch (TidemarkException e) {
            throw inDoubt.get() && e.code() != ErrorCode.UNAVAILABLE ? new RepeatFailedException(e) : e;
        } catch (FailsafeException e) {
            throw ErrorCode.UNAVAILABLE.error("Interrupted while waiting for a server", e);
        }
    }

    /** Stops the client's connections, where the JDK can: before 21 they end when it is collected. */
    public void close() {
        if (http instanceof AutoCloseable closeable) {
            Thread closer = new Thread(() -> Failsafe.none().run(closeable::close), "tidemark-close");
            closer.setDaemon(true);
            closer.start();
        }
    }

    private Endpoint choose(AtomicInteger position) {
        for (int skipped = 0; ; skipped++) {
            Endpoint next = endpoints.get(Math.floorMod(position.getAndIncrement(), endpoints.size()));
            if (!next.silent() || skipped == endpoints.size()) {
                return next;
            }
            next.probe();
        }
    }

    private <T> T attempt(Endpoint server, Call call, Reader<T> reader, AtomicBoolean inDoubt) {
        long start = System.nanoTime();
        Reply reply = new Reply(http, request(server, call), since -> checkWaiting(server, call, start, since));
        try {
            if (reply.status() != OK) {
                throw errorOf(server, reply);
            }
            T result = reader.read(reply);
            reply.watchWith(since -> checkSilence(server, since, STREAM_SILENCE));
            return result;
        } catch (IOException e) {
            reply.close();
            if (e instanceof SSLException && e.getCause() instanceof CertificateException) {
                throw ErrorCode.UNAUTHORIZED.error(
                        "Cannot trust the certificate of " + server + ": " + e.getMessage(), e);
            }
            boolean sent = !(e instanceof ConnectException || e instanceof HttpConnectTimeoutException);
            inDoubt.compareAndSet(false, sent);
            server.markSilent();
            throw ErrorCode.UNAVAILABLE.error(
                    sent ? "No reply from " + server + ": " + e.getMessage() : "Cannot connect to " + server, e);
        } catch (RuntimeException e) {
            reply.close();
            inDoubt.compareAndSet(false, e instanceof TidemarkException known && known.code() == ErrorCode.UNAVAILABLE);
            throw e;
        }
    }

    private void checkWaiting(Endpoint server, Call call, long startNanos, long sinceNanos) throws IOException {
        if (!call.lengthy() && System.nanoTime() - startNanos > patience.toNanos()) {
            throw new IOException("it took more than " + patience.toSeconds() + " s");
        }
        checkSilence(server, sinceNanos, patience);
        if (server.silent()) {
            for (Endpoint other : endpoints) {
                other.probe();
                if (other != server && !other.silent() && other.aliveSince(sinceNanos)) {
                    throw new IOException("it has stopped answering");
                }
            }
        }
    }

    private static void checkSilence(Endpoint server, long sinceNanos, Duration limit) throws IOException {
        server.probe();
        long cutoff = System.nanoTime() - limit.toNanos();
        if (server.silent() && cutoff - sinceNanos > 0 && !server.aliveSince(cutoff)) {
            throw new IOException("it has shown no sign of life for " + limit.toSeconds() + " s");
        }
    }

    private HttpRequest request(Endpoint server, Call call) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(server.resolve(call.path())).header("Accept", call.accept());
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        if (call.body().length == 0) {
            return request.method(call.method(), HttpRequest.BodyPublishers.noBody())
                    .build();
        }
        return request.header("Content-Type", call.bodyType().contentType())
                .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
                .build();
    }

    private static TidemarkException errorOf(Endpoint server, Reply reply) throws IOException {
        byte[] body = reply.readNBytes(MAX_ERROR_BYTES);
        if (reply.header("Content-Type").flatMap(MediaType::find).equals(Optional.of(MediaType.JSON))) {
            JsonNode error = Json.MAPPER.readTree(body);
            for (ErrorCode code : ErrorCode.values()) {
                if (code.wireName().equals(error.path("error").asText())) {
                    return code.error(error.path("message").asText());
                }
            }
        }
        // A proxy's own error says nothing of what the server did.
        ErrorCode code = reply.status() >= 500 || reply.status() == 429 ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL;
        return code.error(
                server + " replied with HTTP status " + reply.status() + ". Check that it is a Tidemark server.");
    }
}
