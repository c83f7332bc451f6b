package io.tidemark.node.http;

import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What each request holds of each {@link Pool}. Stalled requests make way for those that could get on. */
final class MemoryBudget {
    private static final Duration MOVE_AFTER = Duration.ofMillis(200);
    private static final Duration BETWEEN_REFUSALS = Duration.ofMillis(200);
    private static final long LOOK_AGAIN_MILLIS = 50;

    private final long heapBytes;
    private final Map<Pool, Map<Admission.Ticket, Long>> claims = new EnumMap<>(Pool.class);

    private long lastRefusalNanos = System.nanoTime();

    MemoryBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    long sizeOf(Pool pool) {
        return pool.bytesOf(heapBytes);
    }

    /** Returns false if there is no room in time. */
    synchronized boolean take(Admission.Ticket ticket, Pool pool, long bytes, Duration patience)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        while (free(pool) < bytes) {
            if (!moveOneStalled(pool)) {
                if (System.nanoTime() - startNanos >= patience.toNanos() && mayRefuse(ticket, pool)) {
                    return false;
                }
                wait(LOOK_AGAIN_MILLIS);
            }
        }
        claimsOn(pool).merge(ticket, bytes, Long::sum);
        return true;
    }

    synchronized void release(Admission.Ticket ticket, Pool pool) {
        if (claimsOn(pool).remove(ticket) != null) {
            notifyAll();
        }
    }

    /** Requests that grow together run out together. They are refused one by one, since what one gives back may do for the rest. */
    private boolean mayRefuse(Admission.Ticket ticket, Pool pool) {
        if (!claimsOn(pool).containsKey(ticket)) {
            return true;
        }
        boolean due = System.nanoTime() - lastRefusalNanos >= BETWEEN_REFUSALS.toNanos();
        if (due) {
            lastRefusalNanos = System.nanoTime();
        }
        return due;
    }

    /** If the slow clients' pool is full too, a request is cut off, and its memory comes back when it has ended. */
    private boolean moveOneStalled(Pool pool) {
        Admission.Ticket stalled =
                Admission.slowest(claimsOn(pool).keySet(), MOVE_AFTER).orElse(null);
        if (stalled == null) {
            return false;
        }
        long bytes = claimsOn(pool).getOrDefault(stalled, 0L);
        if (free(Pool.SLOW_CLIENTS) < bytes) {
            if (bytes > sizeOf(Pool.SLOW_CLIENTS)
                    || !Admission.cutSlowest(claimsOn(Pool.SLOW_CLIENTS).keySet())) {
                Admission.cutSlowest(List.of(stalled));
            }
            return false;
        }
        claimsOn(pool).remove(stalled);
        claimsOn(Pool.SLOW_CLIENTS).merge(stalled, bytes, Long::sum);
        return true;
    }

    private long free(Pool pool) {
        return sizeOf(pool)
                - claimsOn(pool).values().stream().mapToLong(Long::longValue).sum();
    }

    private Map<Admission.Ticket, Long> claimsOn(Pool pool) {
        return claims.computeIfAbsent(pool, _ -> new HashMap<>());
    }
}
