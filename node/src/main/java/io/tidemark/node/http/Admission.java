package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** Bounds the requests in progress and their memory. What does not fit gets a quick 503. */
final class Admission {
    /** Long enough to ride out a burst, and short enough that a client soon tries another server. */
    static final Duration PATIENCE = Duration.ofMillis(500);
    /** Below this a request's place in its lane is limit enough, so uploads never hold up a commit or a lookup. */
    private static final long FREE_BYTES = 64 << 10;

    private final Map<Lane, Semaphore> places = new EnumMap<>(Lane.class);
    private final List<MemoryBudget> budgets;

    Admission(long bytesPerPool) {
        budgets = Arrays.stream(Pool.values())
                .map(_ -> new MemoryBudget(bytesPerPool))
                .toList();
        for (Lane lane : Lane.values()) {
            places.put(lane, new Semaphore(lane.maxConcurrent()));
        }
    }

    Ticket admit(Lane lane) {
        Semaphore free = Objects.requireNonNull(places.get(lane));
        if (!free.tryAcquire()) {
            throw overloaded(lane.maxConcurrent() + " requests of this kind are in progress");
        }
        return new Ticket(lane, free);
    }

    private static TidemarkException overloaded(String reason) {
        return ErrorCode.UNAVAILABLE.error(
                "This server is overloaded: " + reason + ". Try again, or use another server.");
    }

    /** One request's share. */
    final class Ticket implements AutoCloseable {
        private final Lane lane;
        private final Semaphore place;
        private final List<MemoryBudget.Claim> claims =
                budgets.stream().map(MemoryBudget::newClaim).toList();

        private Ticket(Lane lane, Semaphore place) {
            this.lane = lane;
            this.place = place;
        }

        /** Makes room for a body of at least this size. */
        void allowBody(long bytes) {
            if (bytes > lane.maxBodyBytes()) {
                throw ErrorCode.TOO_LARGE.error("The request's body is over the limit of " + lane.maxBodyBytes()
                        + " bytes. Split it into several requests.");
            }

            reserve(Pool.BODIES, lane.memoryFor(bytes), PATIENCE);
        }

        void reserve(Pool pool, long bytes, Duration patience) {
            if (bytes > FREE_BYTES && !claims.get(pool.ordinal()).growTo(bytes, patience)) {
                throw overloaded("other large requests hold its memory");
            }
        }

        void release(Pool pool) {
            claims.get(pool.ordinal()).release();
        }

        @Override
        public void close() {
            claims.forEach(MemoryBudget.Claim::release);
            place.release();
        }
    }
}
