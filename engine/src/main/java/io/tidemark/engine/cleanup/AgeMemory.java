package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.TablePaths;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The ages that one process has measured. They outlast terms and rests, which may all be shorter than a retention. */
public final class AgeMemory {
    private static final int PARALLEL_NOTES = 8;

    /**
     * @param clientFiles those that Iceberg clients have written and not committed
     * @param staleBuilds by id, those whose scratch may hold entries of expired files
     */
    record OfTable(
            Sightings instants, FirstListings copiesOfRows, FirstListings clientFiles, FirstListings staleBuilds) {}

    private final Scheduler scheduler;
    private final Map<String, OfTable> byId = new ConcurrentHashMap<>();

    public AgeMemory(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** For a process that stops, and would take with it what it has measured since each table's last note. */
    public void passOn(NodeContext node, Lifetime lifetime) {
        scheduler.map(
                byId.keySet().stream().sorted().toList(),
                PARALLEL_NOTES,
                id -> lifetime.attempt("Noting the ages of table " + id, () -> {
                    TablePaths paths = new TablePaths(id);
                    // A table that was dropped meanwhile has left an empty folder, which nobody would clean again.
                    if (!node.store().list(paths.root(), 1).isEmpty()) {
                        InstantAges.writeNote(node, paths, of(id));
                    }
                }));
    }

    OfTable of(String tableId) {
        return byId.computeIfAbsent(
                tableId,
                _ -> new OfTable(
                        new Sightings(scheduler),
                        new FirstListings(scheduler),
                        new FirstListings(scheduler),
                        new FirstListings(scheduler)));
    }
}
