package io.tidemark.timeline.state;

import io.tidemark.core.Since;

/**
 * The few keys whose ranks are far above a table's others, as a wrong clock makes them. Without this a new sequencer would have to
 * look up every write that is older than those.
 *
 * @param instant it says nothing of the rows that are written later
 * @param floor no other key's row has a greater rank
 * @param run each of its keys' rows has at most the rank that stands there
 */
@Since(6)
public record Peaks(long instant, long floor, MarkerRun run) {}
