package io.tidemark.timeline.state;

import io.tidemark.store.Slice;

/**
 * Where a file's deletion vector is stored.
 *
 * @param sinceMillis when the first of its deletes was found, or 0 for the timeline to fill in
 */
public record VectorRef(Slice slice, int deadRows, long sinceMillis) {
    public VectorRef(Slice slice, int deadRows) {
        this(slice, deadRows, 0);
    }

    public VectorRef sinceAtLatest(long timeMillis) {
        return sinceMillis == 0 ? since(timeMillis) : this;
    }

    public VectorRef since(long timeMillis) {
        return new VectorRef(slice, deadRows, timeMillis);
    }
}
