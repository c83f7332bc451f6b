package io.tidemark.store;

/**
 * A stretch of a store's life in which it never went back to an earlier state. A restore begins the next.
 *
 * @param firstInstant higher than every instant that an earlier era gave out, or 0 in the first
 */
public record Era(String id, long firstInstant) {}
