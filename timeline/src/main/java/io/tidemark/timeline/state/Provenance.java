package io.tidemark.timeline.state;

/**
 * What decides which of a source's delete files apply to which of its data files.
 *
 * @param sequence Iceberg's data sequence number
 * @param partition the same text for the same partition spec and values
 */
public record Provenance(long sequence, String partition) {}
