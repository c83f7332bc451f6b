package io.tidemark.node.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.Scheduler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Jetty on one address. It answers 503 until it is given its routes. */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final int SPARE_THREADS = 128;
    private static final int ACCEPT_QUEUE = 4096;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final Server jetty;
    private final ServerConnector connector;
    private final Dispatcher dispatcher;

    /** Starts to listen. */
    public HttpServer(
            InetSocketAddress address,
            Security security,
            Scheduler scheduler,
            Heap heap,
            ErrorStyle errors,
            MeterRegistry metrics) {
        if (security.tokens().isEmpty() && !address.getAddress().isLoopbackAddress()) {
            throw ErrorCode.INVALID.error("Cannot listen on " + address.getHostString()
                    + " with no token. Set TIDEMARK_TOKEN or --token-file, the same on every node.");
        }
        // There is a thread for every place in every lane, so a request is refused, never left in a queue.
        int places = Arrays.stream(Lane.values()).mapToInt(Lane::maxConcurrent).sum();
        QueuedThreadPool threads = new QueuedThreadPool(places + Admission.MOST_ASIDE + SPARE_THREADS);
        threads.setName("http");
        threads.setDaemon(true);
        threads.setStopTimeout(STOP_TIMEOUT.toMillis() / 4);
        jetty = new Server(threads);
        connector = connector(jetty, address, security);
        dispatcher = new Dispatcher(new Guard(security.tokens()), new Admission(scheduler, heap), errors, metrics);
        jetty.addConnector(connector);
        jetty.setHandler(new GracefulHandler(dispatcher));
        jetty.setErrorHandler((request, response, done) -> Failures.reportRefused(request, response, done, errors));
        try {
            jetty.start();
        } catch (Exception e) {
            close();
            throw ErrorCode.INVALID.error(
                    "Cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }

    private static ServerConnector connector(Server jetty, InetSocketAddress address, Security security) {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // The cache takes 100 KB for each connection, and an overloaded server has thousands.
        http.setHeaderCacheSize(0);
        // Otherwise a header that differs only in case from an earlier one on its connection gets the earlier value.
        http.setHeaderCacheCaseSensitive(true);
        // Names in paths are only ever looked up, never mapped to files, so encoded separators are harmless.
        http.setUriCompliance(UriCompliance.DEFAULT.with(
                "NAMES",
                UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
                UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
                UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
        SslContextFactory.Server tls = null;
        if (security.serverTls().isPresent()) {
            tls = new SslContextFactory.Server();
            tls.setSslContext(security.serverTls().get());
            // There is one certificate, which clients check. Balancers probe by an address that it does not name.
            http.addCustomizer(new SecureRequestCustomizer(false));
        }
        ServerConnector connector = new ServerConnector(jetty, tls, new QuietlyClosingConnections(http));
        connector.setHost(address.getAddress().getHostAddress());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        return connector;
    }

    public int port() {
        return connector.getLocalPort();
    }

    /** Adds to the 503 of a node that is starting. */
    public void explainStart(String note) {
        dispatcher.explainStart(note);
    }

    public HungRequests hungRequests() {
        return dispatcher.hung;
    }

    public void serve(List<Route> routes) {
        dispatcher.serve(routes);
    }

    /** Answers new requests with 503, and gives those in progress a moment to end. */
    public void drain() {
        jetty.getDescendant(GracefulHandler.class)
                .shutdown()
                .completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public void close() {
        try {
            jetty.stop();
        } catch (Exception e) {
            LOG.warn("The HTTP server did not stop cleanly: {}", e.toString());
        }
        AuthorizedRequest.flushReads();
    }
}
