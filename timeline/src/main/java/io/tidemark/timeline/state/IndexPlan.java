package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.run.IndexSpec;

/**
 * What the plan record fixed.
 *
 * @param requestId tells a repeat of the request from another one for the same name
 * @param fileIds the backfill covers the file ids below this
 * @param rows the rows of those files
 * @param sharedInstant that of a plan of several indexes, or else 0
 */
public record IndexPlan(
        String name,
        IndexSpec spec,
        String requestId,
        long timeMillis,
        long fileIds,
        long rows,
        @Since(6) long sharedInstant) {
    public long instant() {
        return sharedInstant == 0 ? spec.id() : sharedInstant;
    }

    IndexPlan withSpec(IndexSpec renamed) {
        return new IndexPlan(name, renamed, requestId, timeMillis, fileIds, rows, sharedInstant);
    }
}
