package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The ages that one process has measured. They outlast terms and rests, which may all be shorter than a retention. */
public final class AgeMemory {
    record OfTable(Sightings instants, FirstListings copiesOfRows) {}

    private final Scheduler scheduler;
    private final Map<String, OfTable> byId = new ConcurrentHashMap<>();

    public AgeMemory(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    OfTable of(String tableId) {
        return byId.computeIfAbsent(tableId, _ -> new OfTable(new Sightings(scheduler), new FirstListings(scheduler)));
    }
}
