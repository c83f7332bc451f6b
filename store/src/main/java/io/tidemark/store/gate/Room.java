package io.tidemark.store.gate;

/**
 * What a server tells its workers of the queue at one endpoint.
 *
 * @param slack a running sum, which grows while requests there take less than they may, and falls while they take more
 * @param allowedNanos how long a small request may take, or 0 if that is not known yet
 * @param measuring the server wants to time the endpoint with no queue
 */
public record Room(double slack, long allowedNanos, boolean measuring) {}
