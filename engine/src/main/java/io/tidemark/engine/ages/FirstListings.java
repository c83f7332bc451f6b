package io.tidemark.engine.ages;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How long objects have existed at least, counted on a monotonic clock from the first listing that had them. */
public final class FirstListings {
    private static final int MOST_PASSED_ON = 20_000;

    private final Scheduler scheduler;
    private Map<String, Long> firstSeenNanos = new TreeMap<>();

    public FirstListings(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Takes in what another process has measured. */
    public synchronized void add(Map<String, Long> agesInMillis) {
        long now = scheduler.nanoTime();
        agesInMillis.forEach((location, millis) -> firstSeenNanos.merge(
                location, now - Duration.ofMillis(millis).toNanos(), (own, other) -> own - other < 0 ? own : other));
    }

    /** Of the oldest ones. */
    public synchronized Map<String, Long> agesInMillis() {
        long now = scheduler.nanoTime();
        Map<String, Long> ages = new TreeMap<>();
        firstSeenNanos.entrySet().stream()
                .sorted(Comparator.comparingLong(object -> object.getValue() - now))
                .limit(MOST_PASSED_ON)
                .forEach(object -> ages.put(
                        object.getKey(),
                        Duration.ofNanos(now - object.getValue()).toMillis()));
        return ages;
    }

    /** Those that have been listed for this long. Any that are no longer listed are forgotten. */
    public synchronized List<String> olderThan(Duration age, Stream<String> listed) {
        long now = scheduler.nanoTime();
        Map<String, Long> waiting = new TreeMap<>();
        listed.forEach(location -> waiting.put(location, firstSeenNanos.getOrDefault(location, now)));
        firstSeenNanos = waiting;
        return waiting.entrySet().stream()
                .filter(object -> now - object.getValue() >= age.toNanos())
                .map(Map.Entry::getKey)
                .toList();
    }
}
