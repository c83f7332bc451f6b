package io.tidemark.bench.rig;

import dev.failsafe.RateLimiter;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.s3.ServiceKind;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.commons.io.output.CountingOutputStream;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Stands before a store, and gives each request S3's delay and S3's limit for a prefix. It counts what passes. */
final class S3Gateway implements AutoCloseable {
    static final int MOST_REQUESTS = 4096;
    private static final int INPUT_BUFFER_BYTES = 64 << 10;
    private static final double MEDIAN_NANOS = 30e6;
    /** It puts the p99 at 150 ms. */
    private static final double SIGMA = Math.log(5) / 2.326;

    private static final double WRITES_FOR_EACH_READ = 3500.0 / 5500;
    private static final byte[] SLOW_DOWN =
            "<Error><Code>SlowDown</Code><Message>Too many requests for this prefix</Message></Error>"
                    .getBytes(StandardCharsets.US_ASCII);

    /** S3 splits its keys as it sees fit. Here each folder is a prefix. */
    private record Prefix(String folder, boolean reading, int readsPerSecond) {}

    /** @param asAws tells nodes to take the path that they take on AWS */
    record Manner(boolean asAws, int putAndListMillis) {}

    private final Backend backend;
    private final Manner manner;
    private final Scheduler scheduler;
    private final Server jetty = new Server(new QueuedThreadPool(MOST_REQUESTS));
    private final ServerConnector connector;
    private final ServerConnector backDoor;
    private final Map<Prefix, RateLimiter<Object>> limits = new ConcurrentHashMap<>();
    private final Map<String, Requests> requestsByPath = new ConcurrentHashMap<>();
    private volatile PiecedObjects pieced = PiecedObjects.NONE;
    private volatile ToIntFunction<String> readsPerSecond = _ -> Integer.MAX_VALUE;
    private volatile Predicate<String> otherMachinesAllow = _ -> true;

    S3Gateway(URI address, Backend backend, Manner manner, Scheduler scheduler) {
        this.manner = manner;
        this.backend = backend;
        this.scheduler = scheduler;
        HttpConfiguration http = new HttpConfiguration();
        // Requests are signed, so they must pass letter for letter.
        http.setUriCompliance(UriCompliance.UNSAFE);
        http.setHeaderCacheCaseSensitive(true);
        connector = listen(http, address.getHost(), address.getPort());
        backDoor = listen(http, "127.0.0.1", 0);
        jetty.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback done) {
                try {
                    if (request.getConnectionMetaData().getConnector().equals(backDoor)) {
                        try (OutputStream body = Content.Sink.asOutputStream(response)) {
                            backend.answer(request, response, body, page -> page);
                        }
                    } else {
                        answer(request, response);
                    }
                    done.succeeded();
                } catch (IOException callerLeft) {
                    done.failed(new Request.Handler.AbortException(callerLeft));
                }
                return true;
            }
        });
        try {
            jetty.start();
        } catch (Exception e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot start the gateway: " + e, e);
        }
    }

    private ServerConnector listen(HttpConfiguration http, String host, int port) {
        HttpConnectionFactory connections = new HttpConnectionFactory(http);
        connections.setInputBufferSize(INPUT_BUFFER_BYTES);
        ServerConnector listener = new ServerConnector(jetty, connections);
        listener.setHost(host);
        listener.setPort(port);
        listener.setAcceptQueueSize(MOST_REQUESTS);
        jetty.addConnector(listener);
        return listener;
    }

    URI endpoint() {
        return uriOf(connector);
    }

    /** Requests there have no delay and no limit, and are not counted. */
    URI backDoor() {
        return uriOf(backDoor);
    }

    private static URI uriOf(ServerConnector listener) {
        return URI.create("http://" + listener.getHost() + ":" + listener.getLocalPort());
    }

    void show(PiecedObjects objects) {
        pieced = objects;
    }

    void limitPrefixes(ToIntFunction<String> readsPerSecond) {
        this.readsPerSecond = readsPerSecond;
        limits.clear();
    }

    void limitReadsWithOtherMachines(Predicate<String> admits) {
        otherMachinesAllow = admits;
    }

    /** Since the start, by bucket and key. */
    Map<String, Requests> requestsByPath() {
        return Map.copyOf(requestsByPath);
    }

    @Override
    public void close() {
        backend.close();
        LifeCycle.stop(jetty);
    }

    private void answer(Request request, Response response) throws IOException {
        String path = request.getHttpURI().getPath();
        String listed = Request.extractQueryParameters(request).getValue("prefix");
        String name = listed == null ? path : path + "/" + listed;
        boolean reading =
                request.getMethod().equals("GET") || request.getMethod().equals("HEAD");
        boolean admitted =
                admits(new Prefix(name.substring(0, name.lastIndexOf('/')), reading, readsPerSecond.applyAsInt(name)))
                        && (!reading || otherMachinesAllow.test(name));
        // Slow puts and listings are later by a constant, so that their tail does not grow with it.
        double extraNanos = reading && listed == null ? 0 : manner.putAndListMillis() * 1e6 - MEDIAN_NANOS;
        scheduler.sleep(Duration.ofNanos((long) Math.max(
                0,
                extraNanos + MEDIAN_NANOS * Math.exp(SIGMA * scheduler.random().nextGaussian()))));
        if (manner.asAws()) {
            response.getHeaders().put(ServiceKind.IMITATES_AWS, "true");
        }
        CountingOutputStream body = new CountingOutputStream(Content.Sink.asOutputStream(response));
        try {
            if (!admitted) {
                Content.Source.consumeAll(request);
                response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
                body.write(SLOW_DOWN);
            } else if (!reading || !pieced.serve(request, response, body)) {
                backend.answer(request, response, body, pieced::withWholeSizes);
            }
        } finally {
            Requests one = new Requests(
                    1,
                    admitted && (!reading || listed != null) ? 1 : 0,
                    admitted ? 0 : 1,
                    body.getByteCount(),
                    Math.max(0, request.getLength()));
            requestsByPath.merge(name, one, Requests::plus);
        }
        body.close();
    }

    private boolean admits(Prefix prefix) {
        long perSecond = (long) Math.ceil(prefix.readsPerSecond() * (prefix.reading() ? 1 : WRITES_FOR_EACH_READ));
        return limits.computeIfAbsent(
                        prefix,
                        _ -> RateLimiter.burstyBuilder(perSecond, Duration.ofSeconds(1))
                                .build())
                .tryAcquirePermit();
    }
}
