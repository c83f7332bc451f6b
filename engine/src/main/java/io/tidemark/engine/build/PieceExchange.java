package io.tidemark.engine.build;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.run.Prefetch;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a backfill's pieces from the workers that made them. The store has every piece too, and a merge
 * checks what it reads, so a keeper that is lost, frozen, forgetful or wrong costs only a little time.
 */
public final class PieceExchange {
    public static final String BYTES_FROM_PEERS = "tidemark.backfill.peer.bytes";

    private static final Logger LOG = LoggerFactory.getLogger(PieceExchange.class);

    /** A busy worker that has never served a piece takes over a second for the first. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

    private static final long PATIENCE_NANOS_PER_BYTE = 100;
    private static final int PARALLEL_REQUESTS = 16;
    private static final double BYTES_PER_REQUEST = 2 << 20;

    /** In the cache, marks a piece that its keeper has let go. */
    private record Forgotten(OwnObject origin) implements CacheKey {
        static Forgotten of(Slice slice) {
            return new Forgotten(new OwnObject(slice.location()));
        }
    }

    private PieceExchange() {}

    /** The keeper's end. */
    public static byte[] answer(NodeContext node, byte[] request) {
        return PieceReply.answer(node.runWriter().keptPieces(), request);
    }

    /**
     * Runs a merge on the workers' copies, and again on the store alone if a copy fails its checks.
     *
     * @param keepers the URL of a worker for each piece, by its location, where one is known
     */
    public static <R> R merge(
            NodeContext node, Map<String, String> keepers, BiFunction<ObjectStore, Prefetch, R> merge) {
        Copies copies = new Copies(node, keepers);
        try {
            return merge.apply(copies, copies);
        } catch (DamagedObjectException damage) {
            String keeper = keepers.get(damage.location());
            if (keeper != null) {
                node.pieces().shun(keeper);
            } else if (!copies.ownUsed.contains(damage.location())) {
                throw damage;
            }
            R merged = merge.apply(node.store(), Prefetch.NONE);
            LOG.warn(
                    "The copy on worker {} differs from the store's. {}",
                    keeper == null ? node.pieces().url() : keeper,
                    damage.getMessage());
            return merged;
        }
    }

    /** One merge's view of its pieces. */
    private static final class Copies extends ForwardingStore implements Prefetch {
        private final NodeContext node;
        private final Map<String, String> keepers;
        private final Set<String> ownUsed = ConcurrentHashMap.newKeySet();

        Copies(NodeContext node, Map<String, String> keepers) {
            super(node.store());
            this.node = node;
            this.keepers = keepers;
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            if (node.runWriter().keptPieces().copy(slice, target, targetOffset)) {
                ownUsed.add(slice.location());
                return;
            }
            Read read = new Read(slice, target, targetOffset);
            if (keeperOf(slice) instanceof String keeper) {
                fetch(keeper, List.of(read));
            }
            if (!read.filled()) {
                inner.read(slice, etag, target, targetOffset);
            }
        }

        /** Asks each keeper once for all that it has. */
        @Override
        public void fill(List<Read> reads) {
            Map<String, List<Read>> byKeeper = new TreeMap<>();
            for (Read read : reads) {
                if (keeperOf(read.slice()) instanceof String keeper) {
                    byKeeper.computeIfAbsent(keeper, _ -> new ArrayList<>()).add(read);
                }
            }
            List<Map.Entry<String, List<Read>>> requests = new ArrayList<>();
            byKeeper.forEach(
                    (keeper, its) -> Groups.packed(its, read -> read.slice().length() / BYTES_PER_REQUEST)
                            .forEach(some -> requests.add(Map.entry(keeper, some))));
            // Merges start together, and would all ask the same worker first.
            Collections.shuffle(requests, node.scheduler().random());
            node.scheduler().map(requests, PARALLEL_REQUESTS, request -> {
                fetch(request.getKey(), request.getValue());
                return request;
            });
        }

        /** Null unless another worker is worth asking. */
        private @Nullable String keeperOf(Slice slice) {
            String keeper = keepers.get(slice.location());
            return keeper == null
                            || keeper.equals(node.pieces().url())
                            || node.cache().ifPresent(Forgotten.of(slice)) != null
                    ? null
                    : keeper;
        }

        private void fetch(String keeper, List<Read> reads) {
            if (!node.pieces().mayAsk(keeper)) {
                return;
            }
            long bytes = reads.stream().mapToLong(read -> read.slice().length()).sum();
            byte[] reply;
            try {
                reply = node.transport()
                        .askWorker(
                                keeper,
                                PieceReply.request(reads),
                                LEAST_PATIENCE.plusNanos(PATIENCE_NANOS_PER_BYTE * bytes));
            } catch (TidemarkException silent) {
                node.pieces().shun(keeper);
                return;
            }
            if (!PieceReply.fill(reads, reply)) {
                node.pieces().shun(keeper);
                return;
            }
            node.pieces().heardFrom(keeper);
            node.metrics().counter(BYTES_FROM_PEERS).increment(reply.length - reads.size());
            reads.stream()
                    .filter(read -> !read.filled())
                    .map(Read::slice)
                    .forEach(slice -> node.cache()
                            .get(
                                    Forgotten.of(slice),
                                    () -> true,
                                    _ -> slice.location().length()));
        }
    }
}
