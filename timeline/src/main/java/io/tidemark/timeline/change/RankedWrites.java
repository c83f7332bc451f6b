package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.format.tail.Positions;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Ranking;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a commit to a table with {@code latest_by} adds to its record.
 *
 * @param ignored by part, the writes that came after a newer one of their key
 * @param greatest of its rows' ranks
 */
@Since(6)
public record RankedWrites(
        Map<Integer, Positions> ignored,
        long greatest,
        @Nullable MarkerRun markers) {
    public RankedWrites ignoring(Map<Integer, Positions> late) {
        return new RankedWrites(late, greatest, markers);
    }

    long ignoredCount() {
        return ignored.values().stream().mapToLong(Positions::count).sum();
    }

    void apply(Draft draft) {
        Ranking old = draft.tail.ranks();
        draft.tail = draft.tail.with(new Ranking(
                Math.max(old.greatest(), greatest),
                markers == null ? old.markers() : old.markers().plus(draft.instant, markers),
                old.peaks()));
    }
}
