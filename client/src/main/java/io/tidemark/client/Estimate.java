package io.tidemark.client;

/**
 * What building an index would take.
 *
 * @param seconds on the workers that are there now
 * @param requests to the store
 */
public record Estimate(long rows, long bytes, double seconds, long requests) {}
