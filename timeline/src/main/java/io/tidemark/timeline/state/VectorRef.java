package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.store.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Where a file's deletion vector is stored.
 *
 * @param sinceMillis when the first of its deletes was found, or 0 for the timeline to fill in
 * @param deletedAt the last {@link Deletion} that it has rows of, or 0. Those come ahead of folding.
 */
public record VectorRef(
        Slice slice,
        int deadRows,
        long sinceMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long deletedAt) {

    public VectorRef(Slice slice, int deadRows, long sinceMillis) {
        this(slice, deadRows, sinceMillis, 0);
    }

    public VectorRef(Slice slice, int deadRows) {
        this(slice, deadRows, 0);
    }

    public VectorRef sinceAtLatest(long timeMillis) {
        return sinceMillis == 0 ? since(timeMillis) : this;
    }

    public VectorRef since(long timeMillis) {
        return new VectorRef(slice, deadRows, timeMillis, deletedAt);
    }

    public VectorRef withDeletedAt(long instant) {
        return new VectorRef(slice, deadRows, sinceMillis, instant);
    }

    public static long deletedAt(DataFile file) {
        return file.vector() instanceof VectorRef vector ? vector.deletedAt : 0;
    }

    /** This one in the place of an earlier vector of its file, if that had one. */
    public VectorRef succeeding(@Nullable VectorRef old, long timeMillis) {
        return old == null
                ? sinceAtLatest(timeMillis)
                : new VectorRef(slice, deadRows, old.sinceMillis, Math.max(deletedAt, old.deletedAt));
    }
}
