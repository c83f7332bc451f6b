package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds what Iceberg clients wrote and did not commit. Their file names tell no age, so it is counted from the first
 * listing that this sequencer saw them in. A takeover only starts the count again.
 */
final class AbandonedFiles {
    private final Scheduler scheduler;
    private Map<String, Long> firstSeenNanos = Map.of();

    AbandonedFiles(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Those of a listing of all uncommitted files that have gone uncommitted for as long as an upload may. */
    synchronized List<String> among(List<String> listed, Ledger ledger, Retention retention) {
        long now = scheduler.nanoTime();
        Map<String, Long> waiting = new TreeMap<>();
        listed.stream()
                .filter(ledger::canStillCommit)
                .forEach(file -> waiting.put(file, firstSeenNanos.getOrDefault(file, now)));
        firstSeenNanos = waiting;
        return waiting.entrySet().stream()
                .filter(file -> Duration.ofNanos(now - file.getValue()).toSeconds() >= retention.requestSeconds())
                .map(Map.Entry::getKey)
                .toList();
    }
}
