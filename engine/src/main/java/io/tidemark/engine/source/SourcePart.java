package io.tidemark.engine.source;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * A part of a snapshot's list of files, which a worker can read by itself. The engine looks only at {@code files}, and hands
 * the rest back to the source's reader.
 *
 * @param files a guess of how many it lists, which only spreads the work
 */
@JsonIgnoreProperties("added")
public record SourcePart(
        String path, long sequence, boolean deletes, int files, int specId, long snapshotId, long size) {}
