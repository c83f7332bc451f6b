package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How long objects have existed at least, counted on a monotonic clock from the first listing that had them. */
final class FirstListings {
    private final Scheduler scheduler;
    private Map<String, Long> firstSeenNanos = Map.of();

    FirstListings(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Those that have been listed for this long. Any that are no longer listed are forgotten. */
    synchronized List<String> olderThan(Duration age, Stream<String> listed) {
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
