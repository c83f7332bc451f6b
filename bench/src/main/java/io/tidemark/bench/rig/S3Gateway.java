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
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.ToIntFunction;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.ParseException;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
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

/** Stands before MinIO, and gives each request S3's delay and S3's limit for a prefix. It counts what passes. */
final class S3Gateway implements AutoCloseable {
    private static final int MOST_REQUESTS = 4096;
    private static final int MOST_FOR_A_SMALL_MINIO = 128;
    private static final Duration BURST_OF_A_SHARE = Duration.ofSeconds(2);
    private static final int BUFFER_BYTES = 128 << 10;
    private static final double MEDIAN_NANOS = 30e6;
    /** It puts the p99 at 150 ms. */
    private static final double SIGMA = Math.log(5) / 2.326;

    private static final double WRITES_FOR_EACH_READ = 3500.0 / 5500;
    private static final Set<String> OF_ONE_HOP = Set.of("connection", "content-length", "expect", "transfer-encoding");
    private static final byte[] SLOW_DOWN =
            "<Error><Code>SlowDown</Code><Message>Too many requests for this prefix</Message></Error>"
                    .getBytes(StandardCharsets.US_ASCII);

    /** S3 splits its keys as it sees fit. Here each folder is a prefix. */
    private record Prefix(String folder, boolean reading, int readsPerSecond) {}

    /**
     * @param asAws tells nodes to take the path that they take on AWS
     * @param smallMachine is one share of many. It makes requests queue before MinIO, which takes megabytes for each that it holds
     */
    record Manner(boolean asAws, int putAndListMillis, boolean smallMachine) {}

    private final HttpHost minio;
    private final Manner manner;
    private final Semaphore roomInMinio;
    private final PiecedObjects pieced;
    private final Scheduler scheduler;
    private final Server jetty = new Server(new QueuedThreadPool(MOST_REQUESTS));
    private final ServerConnector connector;
    private final CloseableHttpClient client = HttpClients.custom()
            .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                    .setMaxConnTotal(MOST_REQUESTS)
                    .setMaxConnPerRoute(MOST_REQUESTS)
                    .build())
            // MinIO hangs up after it has refused a put, and does not say so.
            .setConnectionReuseStrategy((request, reply, context) ->
                    (request.getMethod().equals("GET") || reply.getCode() < HttpStatus.BAD_REQUEST_400)
                            && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, reply, context))
            .disableAutomaticRetries()
            .disableContentCompression()
            .build();
    private final Map<Prefix, RateLimiter<Object>> limits = new ConcurrentHashMap<>();
    private final Map<String, Requests> requestsByPath = new ConcurrentHashMap<>();
    private volatile ToIntFunction<String> readsPerSecond = _ -> Integer.MAX_VALUE;

    S3Gateway(URI address, URI minio, PiecedObjects pieced, Manner manner, Scheduler scheduler) {
        this.manner = manner;
        this.roomInMinio = new Semaphore(manner.smallMachine() ? MOST_FOR_A_SMALL_MINIO : MOST_REQUESTS, true);
        this.minio = HttpHost.create(minio);
        this.pieced = pieced;
        this.scheduler = scheduler;
        HttpConfiguration http = new HttpConfiguration();
        // Requests are signed, so they must pass letter for letter.
        http.setUriCompliance(UriCompliance.UNSAFE);
        http.setHeaderCacheCaseSensitive(true);
        connector = new ServerConnector(jetty, new HttpConnectionFactory(http));
        connector.setHost(address.getHost());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(MOST_REQUESTS);
        jetty.addConnector(connector);
        jetty.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback done) {
                try {
                    answer(request, response);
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
            throw ErrorCode.UNAVAILABLE.error("Cannot start the gateway to MinIO: " + e, e);
        }
    }

    URI endpoint() {
        return URI.create("http://" + connector.getHost() + ":" + connector.getLocalPort());
    }

    void limitPrefixes(ToIntFunction<String> readsPerSecond) {
        this.readsPerSecond = readsPerSecond;
        limits.clear();
    }

    /** Since the start, by bucket and key. */
    Map<String, Requests> requestsByPath() {
        return Map.copyOf(requestsByPath);
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
        LifeCycle.stop(jetty);
    }

    private void answer(Request request, Response response) throws IOException {
        String path = request.getHttpURI().getPath();
        String listed = Request.extractQueryParameters(request).getValue("prefix");
        String name = listed == null ? path : path + "/" + listed;
        boolean reading =
                request.getMethod().equals("GET") || request.getMethod().equals("HEAD");
        boolean admitted =
                admits(new Prefix(name.substring(0, name.lastIndexOf('/')), reading, readsPerSecond.applyAsInt(name)));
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
                roomInMinio.acquireUninterruptibly();
                try {
                    relay(request, response, body, listed != null);
                } finally {
                    roomInMinio.release();
                }
            }
        } finally {
            Requests one = new Requests(1, admitted ? 0 : 1, body.getByteCount(), Math.max(0, request.getLength()));
            requestsByPath.merge(name, one, Requests::plus);
        }
        body.close();
    }

    private boolean admits(Prefix prefix) {
        long perSecond = (long) Math.ceil(prefix.readsPerSecond() * (prefix.reading() ? 1 : WRITES_FOR_EACH_READ));
        if (manner.smallMachine()) {
            // Its part of a limit is so small that chance alone would pass it in many a second.
            return !limits.computeIfAbsent(
                            prefix,
                            _ -> RateLimiter.smoothBuilder(
                                            Duration.ofSeconds(1).dividedBy(Math.min(perSecond, 1_000_000)))
                                    .build())
                    .tryReservePermit(BURST_OF_A_SHARE)
                    .isNegative();
        }
        return limits.computeIfAbsent(
                        prefix,
                        _ -> RateLimiter.burstyBuilder(perSecond, Duration.ofSeconds(1))
                                .build())
                .tryAcquirePermit();
    }

    private void relay(Request request, Response response, OutputStream body, boolean listing) throws IOException {
        BasicClassicHttpRequest relayed = new BasicClassicHttpRequest(
                request.getMethod(), minio, request.getHttpURI().getPathQuery());
        for (HttpField header : request.getHeaders()) {
            if (!OF_ONE_HOP.contains(header.getLowerCaseName())) {
                relayed.addHeader(header.getName(), header.getValue());
            }
        }
        if (request.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
            relayed.setEntity(new InputStreamEntity(Content.Source.asInputStream(request), request.getLength(), null));
        }
        try (ClassicHttpResponse reply = client.executeOpen(minio, relayed, null)) {
            response.setStatus(reply.getCode());
            for (Header header : reply.getHeaders()) {
                String name = header.getName().toLowerCase(Locale.ROOT);
                if (!OF_ONE_HOP.contains(name) || (name.equals("content-length") && !listing)) {
                    response.getHeaders().put(header.getName(), header.getValue());
                }
            }
            if (reply.getEntity() == null) {
                return;
            }
            if (listing) {
                String page = EntityUtils.toString(reply.getEntity(), StandardCharsets.UTF_8);
                body.write(pieced.withWholeSizes(page).getBytes(StandardCharsets.UTF_8));
            } else {
                IOUtils.copy(reply.getEntity().getContent(), body, BUFFER_BYTES);
            }
        } catch (ParseException e) {
            throw new IOException(e);
        }
    }
}
