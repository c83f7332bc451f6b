package io.tidemark.engine.lookup;

/**
 * What an answer cost.
 *
 * @param indexReads index directories, blocks and tail probes consulted, cached or not
 * @param dataReads times that rows were fetched from a data file by position
 * @param filesScanned data files read without an index's help
 */
public record ReadStats(long indexReads, long dataReads, long filesScanned) {}
