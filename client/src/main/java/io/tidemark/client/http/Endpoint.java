package io.tidemark.client.http;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.jspecify.annotations.Nullable;

/** One server, and whether it shows signs of life. All callers share one probe. */
final class Endpoint {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(600);
    private static final long PROBE_GAP_NANOS = Duration.ofMillis(200).toNanos();

    private final Connections http;
    private final String url;
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile long probedNanos = System.nanoTime() - PROBE_GAP_NANOS;
    private volatile long aliveNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
    private volatile boolean silent;
    private volatile boolean missedProbe;
    private volatile @Nullable Long unansweredNanos;

    Endpoint(Connections http, URI url) {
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

    /** One call may fail, or be given up early, while the others on that server are doing well. */
    boolean missedProbe() {
        return missedProbe;
    }

    boolean aliveSince(long nanos) {
        return aliveNanos - nanos >= 0;
    }

    /** Whether a probe has waited this long, while the other server has answered one. */
    boolean lagsBehind(Endpoint other, long nanos) {
        Long since = unansweredNanos;
        return since != null && System.nanoTime() - since >= nanos && !other.silent && other.aliveSince(since);
    }

    void markSilent() {
        silent = true;
    }

    /** Asks in the background, unless that was just done. Any reply is a sign of life, even "not ready". */
    void probe() {
        if (System.nanoTime() - probedNanos < PROBE_GAP_NANOS || !probing.compareAndSet(false, true)) {
            return;
        }
        Connections.daemon(this::ask, "tidemark-probe").start();
    }

    private void ask() {
        boolean answered = false;
        unansweredNanos = System.nanoTime();
        try (Reply reply = new Reply(http, new HttpGet(resolve("/health")), Reply.within(PROBE_TIMEOUT))) {
            reply.send();
            reply.transferTo(OutputStream.nullOutputStream());
            answered = true;
            aliveNanos = System.nanoTime();
        } catch (IOException noSignOfLife) {
            // Recorded below.
        } finally {
            probedNanos = System.nanoTime();
            unansweredNanos = null;
            silent = !answered;
            missedProbe = !answered;
            probing.set(false);
        }
    }

    @Override
    public String toString() {
        return url;
    }
}
