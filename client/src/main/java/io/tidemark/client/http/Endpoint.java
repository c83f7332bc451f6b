package io.tidemark.client.http;

import io.tidemark.core.ErrorCode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One server, and whether it shows signs of life. All callers share one probe. */
final class Endpoint {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(600);
    private static final long PROBE_GAP_NANOS = Duration.ofMillis(200).toNanos();

    private final HttpClient http;
    private final String url;
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile long probedNanos = System.nanoTime() - PROBE_GAP_NANOS;
    private volatile long aliveNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
    private volatile boolean silent;

    Endpoint(HttpClient http, URI url) {
        if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
            throw ErrorCode.INVALID.error(
                    "Invalid server URL '" + url + "'. Write it as http://host:port or https://host:port.");
        }
        this.http = http;
        this.url = url.toString().replaceAll("/+$", "");
    }

    URI resolve(String path) {
        return URI.create(url + path);
    }

    /** Whether the last attempt to reach it failed. */
    boolean silent() {
        return silent;
    }

    boolean aliveSince(long nanos) {
        return aliveNanos - nanos >= 0;
    }

    void markSilent() {
        silent = true;
    }

    /** Asks in the background, unless that was just done. Any reply is a sign of life, even "not ready". */
    void probe() {
        if (System.nanoTime() - probedNanos < PROBE_GAP_NANOS || !probing.compareAndSet(false, true)) {
            return;
        }
        HttpRequest health = HttpRequest.newBuilder(resolve("/health")).build();
        CompletableFuture<?> exchange = http.sendAsync(health, HttpResponse.BodyHandlers.discarding());
        exchange.copy()
                .orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((reply, failure) -> {
                    probedNanos = System.nanoTime();
                    silent = failure != null;
                    if (silent) {
                        exchange.cancel(true);
                    } else {
                        aliveNanos = probedNanos;
                    }
                    probing.set(false);
                });
    }

    @Override
    public String toString() {
        return url;
    }
}
