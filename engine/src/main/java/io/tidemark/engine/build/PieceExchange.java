package io.tidemark.engine.build;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.run.KeptPieces;
import io.tidemark.format.run.Prefetch;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OwnObject;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a backfill's pieces from the workers that made them, or from those that stand in for them. The store has every piece too, and a merge
 * checks what it reads, so a keeper that is lost, frozen, forgetful or wrong costs only a little time.
 */
public final class PieceExchange {
    public static final String BYTES_FROM_PEERS = "tidemark.backfill.peer.bytes";

    private static final Logger LOG = LoggerFactory.getLogger(PieceExchange.class);

    /** A busy worker that has never served a piece takes over a second for the first. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

    private static final long PATIENCE_NANOS_PER_BYTE = 100;

    /**
     * For each slice that the store would be asked for instead. All merges begin at once, and if slow keepers passed for lost
     * ones then, millions of small reads would swamp the store.
     */
    private static final Duration PATIENCE_PER_SLICE = Duration.ofSeconds(1);

    private static final Duration MOST_PATIENCE = Duration.ofSeconds(20);
    private static final Duration BETWEEN_DOUBTS = Duration.ofMillis(250);
    private static final int PARALLEL_REQUESTS = 16;
    private static final int PARALLEL_READS_OF_THE_STORE = 4;
    private static final int GREETINGS_PER_TASK = 4;
    private static final double BYTES_PER_REQUEST = 2 << 20;

    /** In the cache, marks a piece whose slices a worker did not give. It may give the small ones, and not the large. */
    private record Forgotten(OwnObject origin, String worker, boolean small) implements CacheKey {}

    private PieceExchange() {}

    /**
     * Calls a few other workers in the background, while pieces are still being sorted. A large build's merges all begin at once,
     * and can then tell a keeper that is slow from one that cannot be reached.
     */
    static void greetKeepers(NodeContext node) {
        for (String keeper : node.pieces().takeStrangers(GREETINGS_PER_TASK)) {
            node.scheduler().start(() -> {
                try {
                    node.transport().askWorker(keeper, PieceReply.request(List.of()), MOST_PATIENCE);
                    node.pieces().heardFrom(keeper);
                } catch (TidemarkException silent) {
                    LOG.debug("A worker does not answer a greeting: {}", silent.getMessage());
                }
            });
        }
    }

    /** The keeper's end. */
    public static byte[] answer(NodeContext node, byte[] request, Allowance memory) {
        return PieceReply.answer(node.runWriter().keptPieces(), node.scheduler(), request, memory);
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
            String source = copies.sources.get(damage.location());
            if (source == null) {
                throw damage;
            }
            if (!source.equals(copies.self)) {
                node.pieces().shun(source);
            }
            R merged = merge.apply(node.store(), Prefetch.NONE);
            LOG.warn("The copy on worker {} differs from the store's. {}", source, damage.getMessage());
            return merged;
        }
    }

    /** One merge's view of its pieces. */
    private static final class Copies extends ForwardingStore implements Prefetch {
        private final NodeContext node;
        private final Map<String, String> keepers;
        private final KeptPieces own;
        private final String self;
        /** By location, the worker whose copy was used. */
        private final Map<String, String> sources = new ConcurrentHashMap<>();

        Copies(NodeContext node, Map<String, String> keepers) {
            super(node.store());
            this.node = node;
            this.keepers = keepers;
            this.own = node.runWriter().keptPieces();
            this.self = Objects.requireNonNullElse(node.pieces().url(), "");
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            Read read = new Read(slice, target, targetOffset);
            if (!own.has(slice)) {
                fill(List.of(read));
            }
            if (read.filled()) {
                return;
            }
            if (own.copy(slice, target, targetOffset)) {
                sources.putIfAbsent(slice.location(), self);
            } else {
                inner.read(slice, etag, target, targetOffset);
            }
        }

        /** Asks each keeper once for all that it has, and then the stand-ins of those that were silent. */
        @Override
        public void fill(List<Read> reads) {
            askEach(askEach(reads));
        }

        /** Returns the reads that got no answer. */
        private List<Read> askEach(List<Read> reads) {
            Map<String, Optional<String>> standIns = new HashMap<>();
            Map<String, List<Read>> byWorker = new TreeMap<>();
            for (Read read : reads) {
                workerFor(read.slice(), standIns)
                        .ifPresent(worker -> byWorker.computeIfAbsent(worker, _ -> new ArrayList<>())
                                .add(read));
            }
            List<Map.Entry<String, List<Read>>> requests = new ArrayList<>();
            byWorker.forEach(
                    (worker, its) -> Groups.packed(its, read -> read.slice().length() / BYTES_PER_REQUEST)
                            .forEach(some -> requests.add(Map.entry(worker, some))));
            // Merges start together, and would all ask the same worker first.
            Collections.shuffle(requests, node.scheduler().random());
            return sendAll(requests).stream().flatMap(List::stream).toList();
        }

        /** A large fetch has its turn until its last request is sent, so that one slow keeper holds up no other merge. */
        private List<List<Read>> sendAll(List<Map.Entry<String, List<Read>>> requests) {
            CompletableFuture<Boolean> allSent = new CompletableFuture<>();
            AtomicInteger unsent = new AtomicInteger(requests.size());
            try {
                if (requests.size() > 2 * PARALLEL_REQUESTS) {
                    node.pieces().awaitTurn(allSent);
                }
                return node.scheduler().map(requests, PARALLEL_REQUESTS, request -> {
                    if (unsent.decrementAndGet() == 0) {
                        allSent.complete(true);
                    }
                    return fetch(request.getKey(), request.getValue()) ? List.of() : request.getValue();
                });
            } finally {
                allSent.complete(true);
            }
        }

        /** Empty unless a worker, which may be this one, is worth asking. */
        private Optional<String> workerFor(Slice slice, Map<String, Optional<String>> standIns) {
            return Optional.ofNullable(keepers.get(slice.location()))
                    .flatMap(keeper -> node.pieces().isThere(keeper)
                            ? Optional.of(keeper)
                            : standIns.computeIfAbsent(keeper, node.pieces()::standInFor)
                                    .filter(_ -> own.isWorthBorrowing(slice)))
                    .filter(worker -> node.cache().ifPresent(forgotten(slice, worker)) == null);
        }

        private Forgotten forgotten(Slice slice, String worker) {
            return new Forgotten(new OwnObject(slice.location()), worker, own.isWorthBorrowing(slice));
        }

        /** Beyond the least patience it waits only for a keeper that a server still hears from, and while others answer. */
        private byte[] ask(String keeper, List<Read> reads) {
            long bytes = reads.stream().mapToLong(read -> read.slice().length()).sum();
            Duration least = LEAST_PATIENCE.plusNanos(PATIENCE_NANOS_PER_BYTE * bytes);
            Duration most = least.plus(
                    Collections.min(List.of(MOST_PATIENCE, PATIENCE_PER_SLICE.multipliedBy(reads.size() - 1L))));
            CompletableFuture<byte[]> reply = node.scheduler()
                    .fork(() -> node.pieces()
                            .call(keeper, () -> node.transport().askWorker(keeper, PieceReply.request(reads), most)));
            for (Duration wait = least; !node.scheduler().awaitDone(reply, wait); wait = BETWEEN_DOUBTS) {
                if (!node.pieces().isOnlySlow(keeper)) {
                    throw ErrorCode.UNAVAILABLE.error("Worker " + keeper + " does not answer");
                }
            }
            return node.scheduler().await(reply);
        }

        private boolean filledFromStore(List<Read> reads) {
            try {
                node.scheduler().map(reads, PARALLEL_READS_OF_THE_STORE, read -> read.fillFrom(inner));
                return true;
            } catch (TidemarkException e) {
                LOG.debug("A merge waits for a busy keeper after all: {}", e.getMessage());
                return false;
            }
        }

        /** Returns whether it answered. */
        private boolean fetch(String keeper, List<Read> reads) {
            if (keeper.equals(self)) {
                own.borrow(reads.stream().map(Read::slice).toList(), node.scheduler());
                return true;
            }
            if (!node.pieces().isThere(keeper)) {
                return false;
            }
            if (node.pieces().isBackedUp(keeper) && filledFromStore(reads)) {
                return true;
            }
            byte[] reply;
            try {
                reply = ask(keeper, reads);
            } catch (TidemarkException silent) {
                LOG.info("Merges do without the pieces of a worker for now. {}", silent.getMessage());
                node.pieces().noteSilence(keeper);
                return false;
            }
            if (!PieceReply.fill(reads, reply)) {
                node.pieces().shun(keeper);
                return false;
            }
            node.pieces().heardFrom(keeper);
            node.metrics().counter(BYTES_FROM_PEERS).increment(reply.length - reads.size());
            for (Read read : reads) {
                String location = read.slice().location();
                if (read.filled()) {
                    sources.put(location, keeper);
                } else {
                    node.cache().get(forgotten(read.slice(), keeper), () -> true, _ -> location.length());
                }
            }
            return true;
        }
    }
}
