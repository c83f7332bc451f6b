package io.tidemark.client.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Blocking connections, so that a call runs wholly on its caller's thread, and one thread that watches the calls that
 * wait. The JDK's client passes every call through a single thread, which limits a process to a few thousand a second.
 */
final class Connections {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);
    private static final Duration FIRST_CHECK = Duration.ofMillis(75);
    private static final ConnectionConfig CONFIG = ConnectionConfig.custom()
            .setConnectTimeout(Timeout.ofSeconds(5))
            .setSocketTimeout(Timeout.DISABLED)
            // A server takes longer than this to restart, so connections to its last life are noticed before use.
            .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
            .build();

    private final PoolingHttpClientConnectionManager kept;
    private final CloseableHttpClient client;
    private final Set<Reply> waiting = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService watcher =
            Executors.newSingleThreadScheduledExecutor(work -> daemon(work, "tidemark-watch"));

    Connections(@Nullable SSLContext tls) {
        PoolingHttpClientConnectionManagerBuilder pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setDefaultConnectionConfig(CONFIG)
                .setMaxConnPerRoute(Integer.MAX_VALUE)
                .setMaxConnTotal(Integer.MAX_VALUE);
        if (tls != null) {
            pool.setTlsSocketStrategy(new DefaultClientTlsStrategy(tls));
        }
        this.kept = pool.build();
        this.client = HttpClients.createMinimal(kept);
        long millis = CHECK_INTERVAL.toMillis();
        var unused = watcher.scheduleWithFixedDelay(
                () -> waiting.forEach(reply -> reply.checkIfWaitingFor(FIRST_CHECK)),
                millis,
                millis,
                TimeUnit.MILLISECONDS);
    }

    static Thread daemon(Runnable work, String name) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        return thread;
    }

    ClassicHttpResponse open(HttpUriRequestBase request) throws IOException {
        return client.executeOpen(new HttpHost(request.getScheme(), request.getAuthority()), request, null);
    }

    void closeIdle() {
        kept.closeIdle(TimeValue.ZERO_MILLISECONDS);
    }

    void watch(Reply reply) {
        waiting.add(reply);
    }

    void unwatch(Reply reply) {
        waiting.remove(reply);
    }

    void close() {
        watcher.shutdownNow();
        client.close(CloseMode.IMMEDIATE);
    }
}
