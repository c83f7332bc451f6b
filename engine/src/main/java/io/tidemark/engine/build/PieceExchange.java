package io.tidemark.engine.build;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a backfill's pieces from the memory of the workers that made them. The store has every piece too, and a merge
 * checks what it reads, so a keeper that is lost, frozen, forgetful or wrong costs only a little time.
 */
public final class PieceExchange {
    public static final String BYTES_FROM_PEERS = "tidemark.backfill.peer.bytes";

    private static final Logger LOG = LoggerFactory.getLogger(PieceExchange.class);

    /** A busy worker that has never served a piece takes over a second for the first. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

    private static final long PATIENCE_NANOS_PER_BYTE = 100;
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);

    /** With this many a firewall is likely, and finding each of hundreds silent would take longer than the merge. */
    private static final int MOST_SHUNNED = 8;

    /** In the cache, marks a piece that its keeper has let go. */
    private record Forgotten(OwnObject origin) implements CacheKey {}

    private final @Nullable String url;
    private final Map<String, Long> shunnedSinceNanos = new ConcurrentHashMap<>();

    /** @param url where this node serves its own pieces, if it does */
    public PieceExchange(@Nullable String url) {
        this.url = url;
    }

    public @Nullable String url() {
        return url;
    }

    /** The keeper's end. The reply is the bytes, or empty if they are not all in its memory. It never reads the store. */
    public static byte[] answer(NodeContext node, byte[] request) {
        return node.runWriter().kept(Smile.read(request, Slice.class));
    }

    /**
     * Runs a merge on the pieces in memory, and again on the store alone if a keeper's bytes fail its checks.
     *
     * @param keepers the URL of a worker for each piece, by its location, where one is known
     */
    public <R> R merge(NodeContext node, Map<String, String> keepers, Function<ObjectStore, R> merge) {
        try {
            return merge.apply(storeFor(node, keepers));
        } catch (DamagedObjectException damage) {
            String keeper = keepers.get(damage.location());
            if (keeper == null) {
                throw damage;
            }
            shunnedSinceNanos.put(keeper, node.scheduler().nanoTime());
            R merged = merge.apply(node.store());
            LOG.warn("Worker {} gave other bytes than the store has. {}", keeper, damage.getMessage());
            return merged;
        }
    }

    private ObjectStore storeFor(NodeContext node, Map<String, String> keepers) {
        return new ForwardingStore(node.runWriter().storeWithKeptPieces()) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                String keeper = keepers.get(slice.location());
                if (keeper == null || keeper.equals(url) || !fetch(node, keeper, slice, target, targetOffset)) {
                    inner.read(slice, etag, target, targetOffset);
                }
            }
        };
    }

    private boolean fetch(NodeContext node, String keeper, Slice slice, byte[] target, int targetOffset) {
        long now = node.scheduler().nanoTime();
        shunnedSinceNanos.values().removeIf(since -> now - since > SHUN_TIME.toNanos());
        Forgotten forgotten = new Forgotten(new OwnObject(slice.location()));
        if (shunnedSinceNanos.containsKey(keeper)
                || shunnedSinceNanos.size() >= MOST_SHUNNED
                || node.cache().ifPresent(forgotten) != null) {
            return false;
        }
        byte[] bytes;
        try {
            Duration patience = LEAST_PATIENCE.plusNanos(PATIENCE_NANOS_PER_BYTE * slice.length());
            bytes = node.transport().askWorker(keeper, Smile.write(slice), patience);
        } catch (TidemarkException silent) {
            shunnedSinceNanos.put(keeper, node.scheduler().nanoTime());
            return false;
        }
        if (bytes.length != slice.length()) {
            node.cache().get(forgotten, () -> true, _ -> slice.location().length());
            return false;
        }
        node.metrics().counter(BYTES_FROM_PEERS).increment(bytes.length);
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
        return true;
    }
}
