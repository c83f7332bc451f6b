package io.tidemark.node.cache;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.format.part.TablePaths;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Route;
import io.tidemark.store.BulkReads;
import io.tidemark.store.Distance;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.cache.DiskCache;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A distant store behind the disk caches of all the servers. Each object is kept by one of them, so their caches add
 * up. A keeper answers at once from its disk or reports a miss, and the asker then reads the store itself, so a slow
 * store never makes a keeper look dead. Asking costs as much CPU as a lookup, so blocks in demand are copied.
 */
public final class SharedCacheStore extends ForwardingStore {
    static final String PATH = "/internal/v1/cache";
    private static final String ERASURE_PATH = "/internal/v1/cache-erasure";
    private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(250);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final int PROBES_PER_LISTING = 5;

    /** Longer than the queue at which background work gives way, so that lookups do not give way first. */
    private static final Duration QUEUE_APART_FROM_COMMITS = Duration.ofMillis(250);

    private static final int PARALLELISM_WHEN_COLD = 384;
    private static final double MISS_SMOOTHING = 1.0 / 32;

    record Found(List<byte @Nullable []> parts) {}

    private final DiskCache disk;
    private final Peers peers;
    private final HttpTransport transport;
    private final Lifetime lifetime;
    private final Scheduler scheduler;
    private final ServerDirectory directory;
    /** By bucket, or the reads of one slow store would take every place. */
    private final Map<String, MissGate> gates = new ConcurrentHashMap<>();

    private volatile double missRate = 1;

    public SharedCacheStore(
            ObjectStore inner, DiskCache disk, String url, HttpTransport transport, Scheduler scheduler) {
        super(inner);
        this.disk = disk;
        this.peers = new Peers(url, transport);
        this.transport = transport;
        this.lifetime = new Lifetime(scheduler);
        this.scheduler = scheduler;
        this.directory = new ServerDirectory(inner);
        lifetime.repeat("Finding the servers that share the cache", PROBE_INTERVAL, () -> {
            List<String> urls = directory.urls();
            for (int i = 0; i < PROBES_PER_LISTING && lifetime.alive(); i++) {
                peers.probe(urls, scheduler);
                scheduler.sleep(PROBE_INTERVAL);
            }
        });
    }

    /** The keeper's end. It reads only what a table may hold: the tables' own objects, and files that may be imported. */
    public Route route(ImportPolicy imports) {
        return HttpTransport.route(PATH, message -> {
            Excerpt excerpt = Smile.read(message, Excerpt.class);
            String location = excerpt.extent().location();
            boolean allowed =
                    Locations.isUri(location) ? imports.allows(location) : location.startsWith(TablePaths.ALL);
            return Smile.write(
                    new Found(allowed && CachedParts.worthCaching(excerpt) ? disk.read(excerpt) : noneOf(excerpt)));
        });
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        List<byte @Nullable []> cached = cached(excerpt, scheduler);
        boolean missed = cached.stream().anyMatch(Objects::isNull);
        missRate += ((missed ? 1 : 0) - missRate) * MISS_SMOOTHING;
        // A large read takes long on any store, so the gate would misjudge it.
        if (!missed || !CachedParts.worthCaching(excerpt)) {
            return withRest(excerpt, cached, scheduler);
        }
        MissGate gate = gateOf(excerpt, scheduler);
        boolean waited = gate.enter(BulkReads.onThisThread());
        try {
            // The keeper may have fetched the blocks meanwhile.
            return withRest(excerpt, waited ? cached(excerpt, scheduler) : cached, scheduler);
        } finally {
            gate.leave();
        }
    }

    public Route erasureRoute() {
        return HttpTransport.route(ERASURE_PATH, alsoFrom -> {
            disk.erase(alsoFrom.length == 0 ? null : new String(alsoFrom, StandardCharsets.UTF_8));
            return new byte[0];
        });
    }

    @Override
    public void eraseCached(@Nullable String alsoFrom) {
        byte[] message = Objects.requireNonNullElse(alsoFrom, "").getBytes(StandardCharsets.UTF_8);
        List<String> others =
                directory.urls().stream().filter(url -> !peers.isSelf(url)).toList();
        CompletableFuture<?> asked = scheduler.start(() -> scheduler.map(
                others,
                Math.max(1, others.size()),
                url -> lifetime.attempt(
                        "Erasing in the cache of " + url,
                        () -> transport.call(url, ERASURE_PATH, message, ERASURE_TIMEOUT))));
        disk.erase(alsoFrom);
        scheduler.await(asked);
    }

    /** Misses wait and hits compute, so many threads help only while there are misses. */
    @Override
    public Distance distance() {
        return inner.distance()
                .withParallelism(Runtime.getRuntime().availableProcessors() + (int) (missRate * PARALLELISM_WHEN_COLD));
    }

    /** The other servers that share the cache at present. */
    public int peerCount() {
        return peers.count();
    }

    /** Leaves the store beneath it open. */
    @Override
    public void close() {
        lifetime.end();
        disk.close();
    }

    private MissGate gateOf(Excerpt excerpt, Scheduler scheduler) {

        return gates.computeIfAbsent(
                Locations.bucketOf(inner.uriOf(excerpt.extent().location())),
                _ -> new MissGate(
                        scheduler,
                        PARALLELISM_WHEN_COLD,
                        inner.sharedEndpointOf(excerpt.extent().location()).isEmpty()
                                ? QUEUE_APART_FROM_COMMITS
                                : Duration.ZERO));
    }

    private List<ByteBuffer> withRest(Excerpt excerpt, List<byte @Nullable []> cached, Scheduler scheduler) {
        CachedParts parts = new CachedParts(excerpt, cached);
        long startNanos = scheduler.nanoTime();
        List<ByteBuffer> all = parts.completeFrom(inner, scheduler);
        if (!parts.missing().parts().isEmpty() && CachedParts.worthCaching(excerpt)) {
            gateOf(excerpt, scheduler).took(scheduler.since(startNanos));
        }
        return all;
    }

    private List<byte @Nullable []> cached(Excerpt excerpt, Scheduler scheduler) {
        if (!CachedParts.worthCaching(excerpt)) {
            return noneOf(excerpt);
        }
        Optional<String> keeper = peers.keeperOf(excerpt.extent().location());
        if (keeper.isEmpty()) {
            return disk.read(excerpt);
        }
        List<byte @Nullable []> copies = disk.readCopies(
                excerpt, block -> ask(keeper.get(), block, scheduler).getFirst());
        Excerpt missing = new CachedParts(excerpt, copies).missing();
        if (missing.parts().isEmpty()) {
            return copies;
        }
        Iterator<byte @Nullable []> kept = ask(keeper.get(), missing, scheduler).iterator();
        return copies.stream().map(bytes -> bytes != null ? bytes : kept.next()).toList();
    }

    private List<byte @Nullable []> ask(String keeper, Excerpt excerpt, Scheduler scheduler) {
        try {
            byte[] question = Smile.write(excerpt);
            byte[] reply = scheduler.blocking(() -> transport.call(keeper, PATH, question, PEER_TIMEOUT));
            return Smile.read(reply, Found.class).parts();
        } catch (TidemarkException silent) {
            peers.markSilent(keeper);
            return noneOf(excerpt);
        }
    }

    private static List<byte @Nullable []> noneOf(Excerpt excerpt) {
        return Collections.nCopies(excerpt.parts().size(), null);
    }
}
