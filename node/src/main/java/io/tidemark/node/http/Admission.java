package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the requests in progress and the memory of their bodies. What does not fit gets a quick 503. */
final class Admission {
    /** Long enough to ride out a burst, and short enough that a client soon tries another server. */
    private static final long WAIT_MILLIS = 250;

    private static final int KIB = 1024;

    private final Map<Lane, Semaphore> places = new EnumMap<>(Lane.class);
    private final int budgetKib;
    private final Semaphore memoryKib;

    Admission(long memoryBudgetBytes) {
        budgetKib = Math.toIntExact(memoryBudgetBytes / KIB);
        memoryKib = new Semaphore(budgetKib);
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
        private int heldKib;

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
            int neededKib = (int) Math.min(budgetKib, lane.memoryFor(bytes) / KIB) - heldKib;
            if (neededKib <= 0) {
                return;
            }
            try {
                if (!memoryKib.tryAcquire(neededKib, WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
                    throw overloaded("other requests hold its memory");
                }
                heldKib += neededKib;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw ErrorCode.UNAVAILABLE.error("This node is stopping", e);
            }
        }

        @Override
        public void close() {
            memoryKib.release(heldKib);
            place.release();
        }
    }
}
