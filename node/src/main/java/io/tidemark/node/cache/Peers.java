package io.tidemark.node.cache;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import io.tidemark.node.http.HttpTransport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The servers that share a cache, and which of them keeps each object. The choice is by rendezvous hashing among those
 * that answer, so a server that comes or goes moves only its own share. Servers that disagree only miss more.
 */
final class Peers {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

    private final String self;
    private final HttpTransport transport;
    private final Set<String> answering = ConcurrentHashMap.newKeySet();

    Peers(String self, HttpTransport transport) {
        this.self = self;
        this.transport = transport;
    }

    /** Empty if this server keeps the object itself. */
    Optional<String> keeperOf(String location) {
        String best = self;
        for (String url : answering) {
            best = weight(url, location) > weight(best, location) ? url : best;
        }
        return best.equals(self) ? Optional.empty() : Optional.of(best);
    }

    boolean isSelf(String url) {
        return url.equals(self);
    }

    int count() {
        return answering.size();
    }

    /** No read waits for this server again until a probe has found it well. */
    void markSilent(String url) {
        answering.remove(url);
    }

    void probe(List<String> urls, Scheduler scheduler) {
        answering.retainAll(urls);
        List<String> silent = urls.stream()
                .filter(url -> !url.equals(self) && !answering.contains(url))
                .toList();
        scheduler.map(silent, silent.size(), url -> transport.healthy(url, PROBE_TIMEOUT) && answering.add(url));
    }

    private static long weight(String url, String location) {
        return KeyHash.of(ByteBuffer.allocate(Long.BYTES)
                .putInt(url.hashCode())
                .putInt(location.hashCode())
                .array());
    }
}
