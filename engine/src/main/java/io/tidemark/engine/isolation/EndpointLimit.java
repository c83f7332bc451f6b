package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Keeps as many requests in flight at one endpoint as it answers without a queue. A queue shows in the time that requests
 * take, against the least that those of their kind have taken. There is always room for one, so all work ends.
 *
 * <p>A nearby store answers so quickly that a busy worker's own delays hide its queue. So it has a ceiling too.
 */
final class EndpointLimit {
    private static final int MOST = 256;
    /** Times are logarithms here, so that a distant store's long tail does not pass for a queue. */
    private static final double QUEUED = Math.log(1.25);

    private static final int RECENT_REQUESTS = 16;
    private static final int REQUESTS_OF_A_LEVEL = 32;
    /** Against the one place that it gains while all the requests in flight are answered. */
    private static final int PLACES_LOST = 4;
    /** A store that is slow even for one request at a time has simply become slower. */
    private static final double DRIFT = 0.002;
    /** A time that nothing has confirmed for this long says no more about the store. */
    private static final long MEMORY_NANOS = Duration.ofMinutes(5).toNanos();

    /**
     * A distant store's time is mostly travel, and a busy worker adds enough of its own to look like a queue. So there is
     * always a place for each this much of the quickest kind's time, beyond what a nearby store may take.
     */
    private static final double NANOS_FOR_EACH_SURE_PLACE = 1e6;

    private static final double NANOS_OF_A_NEARBY_STORE = 16e6;
    private static final int MOST_SURE_PLACES = 16;

    /** It is added to every time, so that a short queue does not show. */
    private static final Duration PADDING_AGAINST_LONG_QUEUES = Duration.ofMillis(200);

    /** Requests that should take about as long as each other. */
    record Kind(boolean write, int sizeClass) {
        private static final int SMALL_BITS = 16;

        static Kind of(boolean write, long bytes) {
            return new Kind(write, Long.SIZE - Long.numberOfLeadingZeros(bytes >> SMALL_BITS));
        }
    }

    private static final class Level {
        int requests;
        double now;
        double least;
        long lastSeenNanos;
    }

    private final Scheduler scheduler;
    private final IntSupplier ceilingIfNearby;
    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private final Map<Kind, Level> levels = new HashMap<>();
    private final long paddingNanos;
    private final int leastPlaces;
    private double limit;
    private double surePlaces;
    private double quickestLately = Double.MAX_VALUE;
    private long quickestSeenNanos;
    private double excess;
    private int inFlight;

    EndpointLimit(Scheduler scheduler, IntSupplier ceilingIfNearby) {
        this(scheduler, ceilingIfNearby, 0, 1, 1);
    }

    private EndpointLimit(
            Scheduler scheduler, IntSupplier ceilingIfNearby, long paddingNanos, int leastPlaces, int firstPlaces) {
        this.scheduler = scheduler;
        this.ceilingIfNearby = ceilingIfNearby;
        this.paddingNanos = paddingNanos;
        this.leastPlaces = leastPlaces;
        this.surePlaces = leastPlaces;
        this.limit = firstPlaces;
    }

    /** One that begins wide, and that only a queue of about a twentieth of a second narrows. */
    static EndpointLimit againstLongQueues(Scheduler scheduler, int leastPlaces) {
        return new EndpointLimit(
                scheduler, () -> MOST, PADDING_AGAINST_LONG_QUEUES.toNanos(), leastPlaces, MOST_SURE_PLACES);
    }

    /** The caller must then {@link #leave}. */
    void enter() {
        scheduler.await(askForPlace());
    }

    synchronized CompletableFuture<Boolean> askForPlace() {
        CompletableFuture<Boolean> place = new CompletableFuture<>();
        waiting.add(place);
        admit();
        return place;
    }

    synchronized void leave() {
        inFlight--;
        admit();
    }

    synchronized void took(Kind kind, long nanos) {
        double time = Math.log(Math.max(1, nanos + paddingNanos));
        long nowNanos = scheduler.nanoTime();
        levels.values().removeIf(each -> nowNanos - each.lastSeenNanos > MEMORY_NANOS);
        Level level = levels.computeIfAbsent(kind, _ -> new Level());
        level.lastSeenNanos = nowNanos;
        if (level.requests < REQUESTS_OF_A_LEVEL) {
            // Growing meanwhile would make a queue seem usual.
            level.now += (time - level.now) / ++level.requests;
            level.least = level.now;
            return;
        }
        level.now += (time - level.now) / REQUESTS_OF_A_LEVEL;
        level.least = Math.min(level.now, level.least + (limit < surePlaces + 1 ? DRIFT : 0));
        excess += (time - level.least - excess) / RECENT_REQUESTS;
        double quickest = levels.values().stream()
                .filter(each -> each.requests == REQUESTS_OF_A_LEVEL)
                .mapToDouble(each -> each.least)
                .min()
                .orElseThrow();
        if (level.least <= quickestLately || nowNanos - quickestSeenNanos > MEMORY_NANOS) {
            quickestLately = quickest;
            quickestSeenNanos = nowNanos;
        }
        // A store that others keep crowded must not come to pass for a distant one.
        surePlaces = placesForTravel(paddingNanos > 0 ? quickestLately : quickest);
        // The square lifts the ceiling quickly with the distance, yet has no step for a store to fall on either side
        // of.
        double ceiling =
                Math.min(MOST, Math.max(Math.pow(placesForTravel(quickestLately), 2), ceilingIfNearby.getAsInt()));
        double change = excess > QUEUED ? -PLACES_LOST : waiting.isEmpty() ? 0 : 1;
        limit = Math.min(ceiling, Math.max(surePlaces, limit + change / limit));
    }

    private double placesForTravel(double time) {
        return Math.clamp(
                (Math.exp(time) - paddingNanos - NANOS_OF_A_NEARBY_STORE) / NANOS_FOR_EACH_SURE_PLACE,
                leastPlaces,
                MOST_SURE_PLACES);
    }

    synchronized int limit() {
        return (int) limit;
    }

    private void admit() {
        for (; inFlight < limit() && !waiting.isEmpty(); inFlight++) {
            waiting.remove().complete(true);
        }
    }
}
