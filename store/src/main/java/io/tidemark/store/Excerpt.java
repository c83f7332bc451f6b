package io.tidemark.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small parts of immutable bytes, for a read whose neighbours are likely to be wanted later.
 *
 * @param extent holds all the parts; a cache may read and keep any of it
 */
public record Excerpt(Slice extent, @Nullable String etag, List<Slice> parts) {
    public Excerpt {
        for (Slice part : parts) {
            if (!part.equals(extent.slice(part.offset() - extent.offset(), part.length()))) {
                throw new IllegalArgumentException(part + " is not part of " + extent);
            }
        }
    }

    public Excerpt withParts(List<Slice> others) {
        return new Excerpt(extent, etag, others);
    }
}
