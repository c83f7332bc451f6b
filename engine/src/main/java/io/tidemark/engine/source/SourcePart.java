package io.tidemark.engine.source;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.core.Since;
import org.jspecify.annotations.Nullable;

/**
 * A part of a snapshot's list of files, which a worker can read by itself. The engine looks only at {@code files}, and hands
 * the rest back to the source's reader.
 *
 * @param files a guess of how many it lists, which only spreads the work
 */
@JsonIgnoreProperties("added")
public record SourcePart(
        String path,
        long sequence,
        boolean deletes,
        int files,
        int specId,
        long snapshotId,
        long size,
        @Since(SourcePart.LEVEL_OF_RANGES) @Nullable Range range) {
    public static final int LEVEL_OF_RANGES = 7;

    /** Some bytes of one version of the object. The reader moves both ends to where entries begin. */
    public record Range(String etag, long from, long to) {}

    public SourcePart(String path, long sequence, boolean deletes, int files, int specId, long snapshotId, long size) {
        this(path, sequence, deletes, files, specId, snapshotId, size, null);
    }
}
