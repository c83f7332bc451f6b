package io.tidemark.engine.source;

import io.tidemark.core.Origin;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of data files, or of delete files.
 *
 * @param sequence none of its files has a higher one
 * @param files how many it lists, or about
 * @param added how many of them its snapshot added; null if those cannot be told apart, or the count is not exact
 */
public record SourceManifest(
        String path,
        long sequence,
        boolean deletes,
        int files,
        @Nullable Integer added,
        int specId,
        long snapshotId,
        long size) {
    /** Its entries may inherit their sequence number, so the path alone does not say what it holds. */
    public record Key(String path, long sequence) implements Origin {}

    public Key key() {
        return new Key(path, sequence);
    }
}
