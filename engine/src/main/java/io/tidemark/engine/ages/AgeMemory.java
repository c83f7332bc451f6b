package io.tidemark.engine.ages;

import io.tidemark.core.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The ages that one process has measured. They outlast terms and rests, which may all be shorter than a retention. */
public final class AgeMemory {

    /**
     * @param clientFiles those that Iceberg clients have written and not committed
     * @param staleBuilds by id, those whose scratch may hold entries of expired files
     */
    public record OfTable(
            Sightings instants, FirstListings copiesOfRows, FirstListings clientFiles, FirstListings staleBuilds) {}

    private final Scheduler scheduler;
    private final Map<String, OfTable> byId = new ConcurrentHashMap<>();

    public AgeMemory(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public List<String> tableIds() {
        return byId.keySet().stream().sorted().toList();
    }

    public OfTable of(String tableId) {
        return byId.computeIfAbsent(
                tableId,
                _ -> new OfTable(
                        new Sightings(scheduler),
                        new FirstListings(scheduler),
                        new FirstListings(scheduler),
                        new FirstListings(scheduler)));
    }
}
