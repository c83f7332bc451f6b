package io.tidemark.client.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.RetryPolicy;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to one of a cluster's servers, and again to another while the answer is {@code unavailable}.
 *
 * <p>A frozen server accepts connections and never answers, and a time-out cannot tell it from a slow request. So a
 * call that waits probes its server, and moves on once that is silent while another one answers. It also moves
 * on once {@link WaitingCalls no server has it}.
 */
public final class Servers {
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(5);
    private static final Duration LAST_BACKOFF = Duration.ofMillis(250);
    private static final Duration STREAM_SILENCE = Duration.ofSeconds(10);
    private static final Duration LEAST_PROBE_WAIT = Duration.ofMillis(100);
    private static final int WORK_PER_WAIT = 4;
    private static final int OK = 200;
    static final int MAX_ERROR_BYTES = 1 << 16;

    /** Takes over a successful reply. Until it returns, a failure still leads to another attempt. */
    public interface Reader<T> {
        T read(Reply reply) throws IOException;
    }

    private final Connections http;
    private final List<Endpoint> endpoints;
    private final @Nullable String token;
    private final Duration patience;
    private final RetryPolicy<Object> retries;
    private final Map<String, WritePath> writePaths = new ConcurrentHashMap<>();
    private final Map<Endpoint, WaitingCalls> waitingCalls = new ConcurrentHashMap<>();
    private final AtomicInteger turn =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    public Servers(List<URI> urls, @Nullable String token, @Nullable SSLContext tls, Duration patience) {
        if (urls.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot connect: give at least one server URL");
        }
        if (token != null && !token.matches("[!-~]+")) {
            throw ErrorCode.INVALID.error("Invalid token: it must be printable ASCII with no spaces");
        }
        this.http = new Connections(tls);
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
        return send(call, Servers::readJson);
    }

    static JsonNode readJson(Reply reply) throws IOException {
        return Json.MAPPER.readTree(reply.readAllBytes());
    }

    public WritePath writePath(String table) {
        return writePaths.computeIfAbsent(table, unused -> new WritePath(this, patience));
    }

    /** Throws {@link RepeatFailedException} for an error that follows an attempt with an unknown outcome. */
    public <T> T send(Call call, Reader<T> reader) {
        return send(call, null, server -> reader);
    }

    /** @param first where to begin, in place of the server whose turn it is */
    <T> T send(Call call, @Nullable Endpoint first, Function<Endpoint, Reader<T>> readers) {
        AtomicBoolean inDoubt = new AtomicBoolean();
        AtomicBoolean lostBefore = new AtomicBoolean();
        AtomicInteger position = new AtomicInteger(first == null ? turn.getAndIncrement() : endpoints.indexOf(first));
        try {
            return Failsafe.with(retries).get(() -> {
                Endpoint server = choose(position);
                return attempt(server, call, readers.apply(server), inDoubt, lostBefore);
            });
        } catch (TidemarkException e) {
            throw inDoubt.get() && e.code() != ErrorCode.UNAVAILABLE ? new RepeatFailedException(e) : e;
        } catch (FailsafeException e) {
            throw ErrorCode.UNAVAILABLE.error("Interrupted while waiting for a server", e);
        }
    }

    public void close() {
        http.close();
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

    private <T> T attempt(
            Endpoint server, Call call, Reader<T> reader, AtomicBoolean inDoubt, AtomicBoolean lostBefore) {
        HttpUriRequestBase request = request(server, call);
        long start = System.nanoTime();
        WaitingCalls.Ticket ticket = waitingAt(server).ticket(lostBefore);
        request.setHeader(WaitingCalls.HEADER, ticket.id);
        Reply reply = new Reply(http, request, since -> {});
        reply.watchWith(since -> {
            checkWaiting(server, call, start, since);
            // Only once, so that servers which are all busy do not pass a lookup round for ever.
            if (call.isLookup() && !inDoubt.get()) {
                checkPrompt(server, start);
            }
            ticket.check(reply.progressNanos(), patience);
        });
        if (call.body().length > 0) {
            request.setHeader("Content-Type", call.bodyType().contentType());
            request.setEntity(reply.bodyOf(call.body()));
        }
        try {
            int status = reply.send();
            if (status != OK) {
                throw errorOf(server, status, reply);
            }
            T result = reader.read(reply);
            reply.watchWith(since -> {
                checkSilence(server, since, STREAM_SILENCE);
                // Another server must send everything again, so a reply that has run for long is given more time.
                if (reply.mayMove() && System.nanoTime() - since >= (since - start) / WORK_PER_WAIT) {
                    leaveIfOnlyOthersAnswer(server, since);
                }
                ticket.check(since, patience);
            });
            return result;
        } catch (IOException e) {
            reply.close();
            if (e instanceof SSLPeerUnverifiedException
                    || (e instanceof SSLException && e.getCause() instanceof CertificateException)) {
                throw ErrorCode.UNAUTHORIZED.error(
                        "Cannot trust the certificate of " + server + ": " + e.getMessage(), e);
            }
            boolean sent = !(e instanceof ConnectException
                    || e instanceof ConnectTimeoutException
                    || e instanceof UnknownHostException);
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

    private WaitingCalls waitingAt(Endpoint server) {
        return waitingCalls.computeIfAbsent(
                server, unused -> new WaitingCalls(http, () -> request(server, Call.get("/v1/calls"))));
    }

    private void checkWaiting(Endpoint server, Call call, long startNanos, long sinceNanos) throws IOException {
        if (!call.lengthy() && System.nanoTime() - startNanos > patience.toNanos()) {
            throw new IOException("it took more than " + patience.toSeconds() + " s");
        }
        checkSilence(server, sinceNanos, patience);
        leaveIfOnlyOthersAnswer(server, sinceNanos);
    }

    /** A lookup that has just begun costs less to repeat than a probe's whole time-out. */
    private void checkPrompt(Endpoint server, long startNanos) throws IOException {
        long allowed = Math.max(LEAST_PROBE_WAIT.toNanos(), (System.nanoTime() - startNanos) / WORK_PER_WAIT);
        for (Endpoint other : endpoints) {
            other.probe();
            if (other != server && server.lagsBehind(other, allowed)) {
                throw new IOException("it has stopped answering");
            }
        }
    }

    private void leaveIfOnlyOthersAnswer(Endpoint server, long sinceNanos) throws IOException {
        if (server.missedProbe()) {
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

    private HttpUriRequestBase request(Endpoint server, Call call) {
        HttpUriRequestBase request = new HttpUriRequestBase(call.method(), server.resolve(call.path()));
        request.setHeader("Accept", call.accept());
        if (call.seen() != null) {
            call.seen().get().forEach(request::setHeader);
        }
        if (call.tag() != null) {
            request.setHeader("Tidemark-Request", call.tag());
        }
        if (token != null) {
            request.setHeader("Authorization", "Bearer " + token);
        }
        return request;
    }

    static Optional<TidemarkException> errorIn(byte[] json) throws IOException {
        JsonNode error = Json.MAPPER.readTree(json);
        return Stream.of(ErrorCode.values())
                .filter(code -> code.wireName().equals(error.path("error").asText()))
                .findFirst()
                .map(code -> code.error(error.path("message").asText()));
    }

    private static TidemarkException errorOf(Endpoint server, int status, Reply reply) throws IOException {
        byte[] body = reply.readNBytes(MAX_ERROR_BYTES);
        Optional<TidemarkException> error = reply.isJson() ? errorIn(body) : Optional.empty();
        if (error.isPresent()) {
            return error.get();
        }
        // A proxy's own error says nothing of what the server did.
        ErrorCode code = status >= 500 || status == 429 ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL;
        return code.error(server + " replied with HTTP status " + status + ". Check that it is a Tidemark server.");
    }
}
