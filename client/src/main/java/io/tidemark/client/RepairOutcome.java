package io.tidemark.client;

/**
 * What a repair did.
 *
 * @param accepted files that are the same as before
 * @param reindexed files that were taken in afresh for lack of proof, which expires the earlier instants
 */
public record RepairOutcome(long instant, long oldestInstant, int accepted, int reindexed) {}
