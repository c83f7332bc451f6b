package io.tidemark.node.http;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapQueue;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What each request holds of each {@link HeapAccount}. Stalled requests make way for those that could get on. */
final class RequestClaims {
    private static final Duration MOVE_AFTER = Duration.ofMillis(200);
    private static final Duration BETWEEN_REFUSALS = Duration.ofMillis(200);
    private static final int FEW_HOLDERS = 8;
    private static final Duration BETWEEN_LOOKS_FOR_STALLS = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final Heap heap;
    private final Map<HeapAccount, Map<Admission.Ticket, Heap.Claim>> claims = new EnumMap<>(HeapAccount.class);

    private long lastRefusalNanos = System.nanoTime();

    RequestClaims(Scheduler scheduler, Heap heap) {
        this.scheduler = scheduler;
        this.heap = heap;
    }

    /** Returns false if there is no room in time. The request's deadline may end the wait sooner. */
    boolean take(Admission.Ticket ticket, HeapAccount account, long bytes, Duration patience) {
        long startNanos = System.nanoTime();
        Heap.Claim claim = claimOf(ticket, account);
        try (HeapQueue.Place place = claim.queueFor(claim.bytes() + bytes, HeapQueue.Rule.SHARE)) {
            while (!place.granted().isDone()) {
                if (!makeWay(account, bytes)) {
                    if (System.nanoTime() - startNanos >= patience.toNanos() && mayRefuse(claim, account)) {
                        return false;
                    }
                    scheduler.awaitInLine(place.granted(), BETWEEN_LOOKS_FOR_STALLS);
                }
            }
            return true;
        }
    }

    private synchronized Heap.Claim claimOf(Admission.Ticket ticket, HeapAccount account) {
        return claimsOn(account).computeIfAbsent(ticket, _ -> heap.claim(account));
    }

    synchronized void release(Admission.Ticket ticket, HeapAccount account) {
        if (claimsOn(account).remove(ticket) instanceof Heap.Claim claim) {
            claim.close();
        }
    }

    synchronized void releaseAll(Admission.Ticket ticket) {
        claims.keySet().forEach(account -> release(ticket, account));
    }

    /** Requests that grow together run out together. They are refused one by one, since what one gives back may do for the rest. */
    private synchronized boolean mayRefuse(Heap.Claim claim, HeapAccount account) {
        if (claim.bytes() == 0) {
            return true;
        }
        // Among hundreds, what one gives back does for few of the rest.
        long gapNanos =
                BETWEEN_REFUSALS.toNanos() / Math.max(1, holdersOf(account).size() / FEW_HOLDERS);
        boolean due = System.nanoTime() - lastRefusalNanos >= gapNanos;
        if (due) {
            lastRefusalNanos = System.nanoTime();
        }
        return due;
    }

    /** Returns whether there is more room at once. If an account further up is what is full, no move would free anything. */
    private synchronized boolean makeWay(HeapAccount account, long bytes) {
        if (heap.freeOf(account) >= bytes) {
            // It only waits behind another.
            return false;
        }
        if (free(account) < bytes) {
            return moveOneStalled(account);
        }
        Admission.cutSlowest(
                claims.keySet().stream().flatMap(any -> holdersOf(any).stream()).toList());
        return false;
    }

    /** If the slow clients' account is full too, a request is cut off, and its memory comes back when it has ended. */
    private boolean moveOneStalled(HeapAccount account) {
        Admission.Ticket stalled =
                Admission.slowest(holdersOf(account), MOVE_AFTER).orElse(null);
        if (stalled == null) {
            return false;
        }
        long bytes = Objects.requireNonNull(claimsOn(account).get(stalled)).bytes();
        if (free(HeapAccount.SLOW_CLIENTS) < bytes) {
            if (bytes > heap.sizeOf(HeapAccount.SLOW_CLIENTS)
                    || !Admission.cutSlowest(claimsOn(HeapAccount.SLOW_CLIENTS).keySet())) {
                Admission.cutSlowest(List.of(stalled));
            }
            return false;
        }
        claimsOn(HeapAccount.SLOW_CLIENTS)
                .computeIfAbsent(stalled, _ -> heap.claim(HeapAccount.SLOW_CLIENTS))
                .takeOver(Objects.requireNonNull(claimsOn(account).get(stalled)));
        return true;
    }

    private List<Admission.Ticket> holdersOf(HeapAccount account) {
        return claimsOn(account).entrySet().stream()
                .filter(one -> one.getValue().bytes() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private long free(HeapAccount account) {
        return heap.sizeOf(account) - heap.heldOf(account);
    }

    private Map<Admission.Ticket, Heap.Claim> claimsOn(HeapAccount account) {
        return claims.computeIfAbsent(account, _ -> new HashMap<>());
    }
}
