package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an Iceberg client asks of its commit.
 *
 * @param id the snapshot's id, or 0 for the commit's instant
 * @param unchangedSince if set, the commit is refused when another came after this instant
 */
public record SnapshotTerms(
        long id, Map<String, String> summary, @Nullable Long unchangedSince) {
    public static final SnapshotTerms NONE = new SnapshotTerms(0, Map.of(), null);

    void check(TableState state) {
        if (unchangedSince != null && !state.snapshots().isEmpty()) {
            long lastWrite = state.snapshots().lastEntry().getValue().lastWrite();
            Checks.require(lastWrite <= unchangedSince, "Another commit came first, at instant " + lastWrite);
        }
    }
}
