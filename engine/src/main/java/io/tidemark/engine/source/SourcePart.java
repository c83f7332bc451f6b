package io.tidemark.engine.source;

import org.jspecify.annotations.Nullable;

/**
 * A part of a snapshot's list of files, which a worker can read by itself. The engine looks only at {@code files}, and hands
 * the rest back to the source's reader.
 *
 * @param files a guess of how many it lists, which only spreads the work
 * @param added always null, and there for the nodes of feature level 3
 */
public record SourcePart(
        String path,
        long sequence,
        boolean deletes,
        int files,
        @Nullable Integer added,
        int specId,
        long snapshotId,
        long size) {}
