package io.tidemark.client;

/**
 * What a read cost.
 *
 * @param filesScanned files read without an index's help
 */
public record ReadStats(long indexReads, long dataReads, long filesScanned) {}
