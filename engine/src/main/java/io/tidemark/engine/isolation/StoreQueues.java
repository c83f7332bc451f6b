package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.gate.Room;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * A server's watch on the queues that commits would wait in. A worker cannot time them itself, since its own load would
 * hide them or pass for them (journal/decisions/steering-by-the-queue.md).
 */
public final class StoreQueues {
    private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(500);
    private static final Duration BETWEEN_PINGS = Duration.ofMillis(20);
    private static final Duration BETWEEN_PINGS_OF_A_MEASURE = Duration.ofMillis(2);
    private static final Duration BETWEEN_ANY_TWO_PINGS = Duration.ofMillis(2);
    private static final int MOST_MEASURES_AT_ONCE = 4;
    private static final Duration LONG_REQUEST = Duration.ofMillis(100);
    private static final long LOOKUP_MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    /** What a server knows of its workers. */
    public interface Workers {
        boolean haveTasks();

        /** Those that can crowd a store for longer than a moment. */
        boolean haveLongTasks();

        Duration betweenNews();
    }

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final EndpointsInUse endpoints;
    private final Workers workers;
    /** Under which the server steers its own upkeep. */
    private final String ownName = "own " + System.identityHashCode(this);

    private final Map<String, QueueGauge> gauges = new HashMap<>();
    private volatile Map<String, QueueGauge> inUse = Map.of();
    private volatile long lookupsUntilNanos;
    private long pingedNanos;

    public StoreQueues(Scheduler scheduler, ObjectStore store, Workers workers) {
        this.scheduler = scheduler;
        this.store = store;
        this.endpoints = new EndpointsInUse(store);
        this.workers = workers;
        this.lookupsUntilNanos = scheduler.nanoTime();
        this.pingedNanos = lookupsUntilNanos;
    }

    public void watch(Lifetime lifetime, Supplier<List<Writers>> writers) {
        lifetime.repeat("Finding the stores in use", BETWEEN_REVIEWS, () -> review(writers.get()));
        lifetime.repeat("Timing the stores in use", this::untilNextPings, this::ping);
    }

    public void noteLookup() {
        lookupsUntilNanos = scheduler.nanoTime() + LOOKUP_MEMORY_NANOS;
    }

    /** By endpoint. Any other needs no limit. */
    public Map<String, Room> rooms() {
        Map<String, Room> rooms = new TreeMap<>();
        inUse.forEach((endpoint, gauge) -> rooms.put(endpoint, gauge.room()));
        return rooms;
    }

    /** Whether the rooms change from moment to moment. */
    public boolean areTimed() {
        List<QueueGauge> timed = timed();
        return !timed.isEmpty() && (workers.haveTasks() || timed.stream().anyMatch(QueueGauge::isMeasuring));
    }

    private void review(List<Writers> writers) {
        Map<String, QueueGauge> found = new TreeMap<>();
        endpoints.find(writers, lookupsUntilNanos - scheduler.nanoTime() > 0).forEach((endpoint, use) -> {
            QueueGauge gauge = gauges.computeIfAbsent(endpoint, _ -> new QueueGauge(scheduler, store, use));
            gauge.setUse(use);
            found.put(endpoint, gauge);
        });
        inUse = found;
        store.gates().ifPresent(gates -> gates.heed(ownName, rooms()));
    }

    /** Workers hold back during a measure, so among many stores a few are measured quickly, and not all slowly. */
    private void ping() {
        List<QueueGauge> timed = timed();
        boolean anyTask = !timed.isEmpty() && workers.haveTasks();
        boolean steers = anyTask && scheduler.since(pingedNanos).compareTo(betweenPings(timed)) >= 0;
        if (steers) {
            pingedNanos = scheduler.nanoTime();
        }
        boolean longTasks = steers && workers.haveLongTasks();
        long measures = timed.stream().filter(QueueGauge::isMeasuring).count();
        for (QueueGauge gauge : timed) {
            if (anyTask && measures < MOST_MEASURES_AT_ONCE && !gauge.isMeasuring()) {
                gauge.measureIfDue(workers.betweenNews().plus(LONG_REQUEST));
                measures += gauge.isMeasuring() ? 1 : 0;
            }
            if (longTasks || gauge.isMeasuring()) {
                gauge.ping();
            }
        }
    }

    private Duration untilNextPings() {
        List<QueueGauge> timed = timed();
        if (timed.isEmpty()) {
            return BETWEEN_REVIEWS;
        }
        return timed.stream().anyMatch(QueueGauge::isMeasuring) ? BETWEEN_PINGS_OF_A_MEASURE : betweenPings(timed);
    }

    private static Duration betweenPings(List<QueueGauge> timed) {
        return Collections.max(List.of(BETWEEN_PINGS, BETWEEN_ANY_TWO_PINGS.multipliedBy(timed.size())));
    }

    private List<QueueGauge> timed() {
        return inUse.entrySet().stream()
                .filter(endpoint -> !LaneStore.isDisk(store, endpoint.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
