package io.tidemark.engine.cleanup;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;

/**
 * Finds what Iceberg clients wrote and did not commit. Their file names tell no age, so it is counted from the first
 * listing that this sequencer saw them in. A takeover only starts the count again.
 */
final class AbandonedFiles {
    private final FirstListings listings;

    AbandonedFiles(Scheduler scheduler) {
        this.listings = new FirstListings(scheduler);
    }

    /** Those of a listing of all uncommitted files that have gone uncommitted for as long as an upload may. */
    List<String> among(List<String> listed, Ledger ledger, Retention retention) {
        return listings.olderThan(
                Duration.ofSeconds(retention.requestSeconds()), listed.stream().filter(ledger::canStillCommit));
    }
}
