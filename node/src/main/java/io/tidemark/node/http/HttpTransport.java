package io.tidemark.node.http;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.identity.PeerIntroductions;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.node.access.Tokens;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.HttpClientResponseHandler;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the engine's messages to other nodes' {@link #route}. A call runs wholly on its caller's thread: hand-offs
 * between threads cost several times as much as the call itself, and far more on a busy machine.
 */
public final class HttpTransport implements Transport, PeerIntroductions.Wire, AutoCloseable {
    /** Describes the calling node. */
    public static final String CARD_HEADER = "Tidemark-Node";

    /** Every server answers here, and does nothing else. */
    public static final String GREETING_PATH = "/internal/v1/greeting";

    /** A query parameter. */
    static final String PASS = "pass";

    static final String PATH = "/internal/v1/call";
    static final String WORKER_PATH = "/internal/v1/piece";
    static final String INTRODUCTION_PATH = "/internal/v1/introduction";

    private static final Logger LOG = LoggerFactory.getLogger(HttpTransport.class);
    private static final Duration ROLL_CALL = Duration.ofSeconds(1);
    private static final TimeValue LONGEST_IDLE = TimeValue.ofMinutes(1);
    private static final int MOST_BYTES_TAKEN_ON_TRUST = 8 << 20;
    private static final String MEDIA_TYPE = "application/octet-stream";
    private static final ConnectionConfig CONNECTIONS = ConnectionConfig.custom()
            .setSocketTimeout(Timeout.DISABLED)
            // A node takes longer than this to restart, so connections to its last life are noticed before use.
            .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
            .build();

    private final CloseableHttpClient client;
    private final Optional<Tokens> tokens;
    private final Set<String> misconfigured = ConcurrentHashMap.newKeySet();
    /** A socket's own time-out covers neither a blocked write nor the call as a whole. */
    private final ScheduledThreadPoolExecutor deadlines = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("call-deadlines").daemon().factory());

    private volatile Optional<String> nodeHeader = Optional.empty();
    private volatile @Nullable PeerIntroductions introductions;

    public HttpTransport(Security security) {
        PoolingHttpClientConnectionManagerBuilder pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setDefaultConnectionConfig(CONNECTIONS)
                .setMaxConnPerRoute(Lane.INTERNAL.maxConcurrent())
                .setMaxConnTotal(Integer.MAX_VALUE);
        security.clientTls().map(DefaultClientTlsStrategy::new).ifPresent(pool::setTlsSocketStrategy);
        PoolingHttpClientConnectionManager connections = pool.build();
        client = HttpClients.createMinimal(connections);
        // Or each node that was ever called would keep some, even after it has gone.
        Future<?> unused = deadlines.scheduleWithFixedDelay(
                () -> connections.closeIdle(LONGEST_IDLE),
                LONGEST_IDLE.toSeconds(),
                LONGEST_IDLE.toSeconds(),
                TimeUnit.SECONDS);
        tokens = security.tokens();
        deadlines.setRemoveOnCancelPolicy(true);
    }

    public void introduceAs(String description) {
        nodeHeader = Optional.of(description);
    }

    /** From now on, only the nodes of the store of these proofs get any message. */
    public void keepToNodesOf(Proofs proofs, Scheduler scheduler) {
        introductions = new PeerIntroductions(proofs, this, scheduler);
    }

    /** The receiving end. */
    public static Route route(UnaryOperator<byte[]> handler) {
        return route(PATH, handler);
    }

    /** Hundreds of workers may ask one for megabytes at once, so its handler claims each reply. */
    public static Route workerRoute(BiFunction<byte[], Allowance, byte[]> handler) {
        return claimingRoute(WORKER_PATH, handler);
    }

    public static Route route(String path, UnaryOperator<byte[]> handler) {
        return claimingRoute(path, (message, _) -> handler.apply(message));
    }

    private static Route claimingRoute(String path, BiFunction<byte[], Allowance, byte[]> handler) {
        return Route.of("POST", path, Lane.INTERNAL, exchange -> {
            Protocol.check(exchange.header(Protocol.HEADER), exchange.clientAddress());
            exchange.setHeader(Protocol.HEADER, Protocol.VERSION);
            Allowance ofReply = bytes -> exchange.awaitMemoryOfMessage(HeapAccount.MESSAGES, bytes);
            exchange.send(MEDIA_TYPE, handler.apply(MessageBody.read(exchange), ofReply));
        });
    }

    @Override
    public byte[] call(String url, byte[] message, Duration timeout) {
        return call(url, PATH, message, timeout);
    }

    @Override
    public byte[] askWorker(String url, byte[] message, Duration timeout) {
        return introductions instanceof PeerIntroductions known
                ? known.askForPieces(url, timeout, withPass(url, WORKER_PATH, message))
                : call(url, WORKER_PATH, message, timeout);
    }

    public byte[] call(String url, String path, byte[] message, Duration timeout) {
        return introductions instanceof PeerIntroductions known
                ? known.call(url, timeout, withPass(url, path, message))
                : send(url, post(url + path, message), timeout);
    }

    @Override
    public byte[] introduce(String url, byte[] message, Duration timeout) {
        return send(url, post(url + INTRODUCTION_PATH, message), timeout);
    }

    /** Unlike {@link #introduce}, it takes the reply of a node that is too old to be called. */
    public byte[] introduceToAnyRelease(String url, byte[] message, Duration timeout) {
        return exchange(url, post(url + INTRODUCTION_PATH, message), timeout, reply -> body(url, reply));
    }

    /** The highest level that the server there can read, if one answers. Before 0.4.0 it told that to a greeting with no pass. */
    public OptionalInt newestLevelOf(String url) {
        try {
            return Protocol.parse(knock(url, INTRODUCTION_PATH).or(() -> knock(url, GREETING_PATH)));
        } catch (TidemarkException away) {
            return OptionalInt.empty();
        }
    }

    public byte[] get(String url, String path, Duration timeout) {
        return exchange(url, new HttpGet(url + path), timeout, reply -> body(url, reply));
    }

    /** False for a server of another store. */
    public boolean healthy(String url, Duration timeout) {
        try {
            get(url, "/health", timeout);
            if (introductions != null) {
                call(url, GREETING_PATH, new byte[0], timeout);
            }
            return true;
        } catch (TidemarkException down) {
            return false;
        }
    }

    @Override
    public void close() {
        deadlines.shutdownNow();
        client.close(CloseMode.IMMEDIATE);
    }

    private PeerIntroductions.Call withPass(String url, String path, byte[] message) {
        return (pass, timeout) ->
                send(url, post(url + path + "?" + PASS + "=" + pass, message), timeout, Set.of(HttpStatus.SC_CONFLICT));
    }

    private Optional<String> knock(String url, String path) {
        HttpPost request = new HttpPost(url + path);
        request.setHeader(Protocol.HEADER, Protocol.VERSION);
        return exchange(url, request, ROLL_CALL, HttpTransport::levelOf);
    }

    private HttpPost post(String uri, byte[] message) {
        HttpPost request = new HttpPost(uri);
        request.setHeader(Protocol.HEADER, Protocol.VERSION);
        nodeHeader.ifPresent(description -> request.setHeader(CARD_HEADER, description));
        request.setEntity(new ByteArrayEntity(message, null));
        return request;
    }

    private byte[] send(String url, HttpUriRequestBase request, Duration timeout) {
        return send(url, request, timeout, Set.of()).orElseThrow();
    }

    /** Empty if the reply's status is one of the refusals. */
    private Optional<byte[]> send(String url, HttpUriRequestBase request, Duration timeout, Set<Integer> refusals) {
        return exchange(url, request, timeout, reply -> {
            if (refusals.contains(reply.getCode())) {
                return Optional.empty();
            }
            byte[] body = body(url, reply);
            Protocol.check(levelOf(reply), url);
            return Optional.of(body);
        });
    }

    private <T> T exchange(
            String url, HttpUriRequestBase request, Duration timeout, HttpClientResponseHandler<T> handler) {
        tokens.map(Tokens::own)
                .ifPresent(secret -> request.setHeader(HttpHeaders.AUTHORIZATION, Guard.authorization(secret)));
        try {
            Future<?> deadline = deadlines.schedule(request::cancel, timeout.toNanos(), TimeUnit.NANOSECONDS);
            try {
                return client.execute(request, reply -> handler.handleResponse(withProvenEnd(reply)));
            } finally {
                deadline.cancel(false);
            }
        } catch (IOException | IllegalStateException | NullPointerException | RejectedExecutionException e) {
            // The client throws the unchecked ones when the deadline takes its connection away while it connects.
            if (e instanceof SSLHandshakeException || e instanceof SSLPeerUnverifiedException) {
                warnOnce(url, e.toString());
            }
            throw unavailable(url, request.isCancelled() ? "no reply in " + timeout.toMillis() + " ms" : e.toString());
        }
    }

    /** HttpClient takes a closed connection for the end of the headers, and then for that of a body with no length. */
    private static ClassicHttpResponse withProvenEnd(ClassicHttpResponse reply) throws IOException {
        if (reply.getEntity() instanceof HttpEntity body && !body.isChunked() && body.getContentLength() < 0) {
            throw new IOException("the reply has neither a length nor chunks, so it may have been cut short");
        }
        return reply;
    }

    private byte[] body(String url, ClassicHttpResponse reply) throws IOException {
        byte[] body = reply.getEntity() == null ? new byte[0] : bytesOf(reply.getEntity());
        if (reply.getCode() == HttpStatus.SC_OK) {

            return body;
        }
        if (reply.getCode() == HttpStatus.SC_REQUEST_TOO_LONG) {
            throw new Transport.TooLong(url, new String(body, StandardCharsets.UTF_8));
        }
        if (reply.getCode() == HttpStatus.SC_UNAUTHORIZED) {
            warnOnce(url, "it refuses this node's token");
        }
        throw unavailable(url, new String(body, StandardCharsets.UTF_8));
    }

    /** The library would read a merge's megabytes 4 KB at a time, and then copy them. */
    private static byte[] bytesOf(HttpEntity body) throws IOException {
        long length = body.getContentLength();
        if (length < 0 || length > MOST_BYTES_TAKEN_ON_TRUST) {
            return EntityUtils.toByteArray(body);
        }
        try (InputStream content = body.getContent()) {
            byte[] bytes = new byte[(int) length];
            new DataInputStream(content).readFully(bytes);
            return bytes;
        }
    }

    private static Optional<String> levelOf(ClassicHttpResponse reply) {
        return Optional.ofNullable(reply.getFirstHeader(Protocol.HEADER)).map(Header::getValue);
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
}
