package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.schema.Rank;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What a table with {@code latest_by} keeps beside its rows.
 *
 * @param greatest no row has ever had a greater rank
 * @param markers by the instant of their last delete. They last as long as its request is remembered.
 */
@Since(6)
public record Ranking(
        long greatest,
        TreePMap<Long, MarkerRun> markers,
        @Nullable Peaks peaks) {
    static final Ranking EMPTY = new Ranking(Rank.LEAST, TreePMap.empty(), null);

    public Ranking with(TreePMap<Long, MarkerRun> changed) {
        return new Ranking(greatest, changed, peaks);
    }
}
