package io.tidemark.store;

/**
 * A stretch of a store's life in which it was never seen to go back to an earlier state. A restore begins the next.
 *
 * @param firstInstant higher than every instant from before the last restore or {@linkplain Restarts restart}, or 0 before either
 */
public record Era(String id, long firstInstant) {}
