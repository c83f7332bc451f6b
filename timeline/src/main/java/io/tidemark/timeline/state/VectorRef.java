package io.tidemark.timeline.state;

import io.tidemark.store.Slice;

/**
 * Where a file's deletion vector is stored.
 *
 * @param sinceMillis when the file first had a vector; the timeline fills it in
 */
public record VectorRef(Slice slice, int deadRows, long sinceMillis) {
    public VectorRef(Slice slice, int deadRows) {
        this(slice, deadRows, 0);
    }

    public VectorRef since(long timeMillis) {
        return new VectorRef(slice, deadRows, timeMillis);
    }
}
