package io.tidemark.timeline.state;

import io.tidemark.format.run.IndexSpec;

/**
 * What the plan record fixed.
 *
 * @param requestId tells a repeat of the request from another one for the same name
 * @param fileIds the backfill covers the file ids below this
 * @param rows the rows of those files
 */
public record IndexPlan(String name, IndexSpec spec, String requestId, long timeMillis, long fileIds, long rows) {}
