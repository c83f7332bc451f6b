package io.tidemark.timeline.state;

import io.tidemark.format.parquet.ParquetSource;
import org.jspecify.annotations.Nullable;

/**
 * A data file and its life on the timeline.
 *
 * @param part its place among the parts of the commit that added it
 * @param settledThrough every commit up to this instant that supersedes one of its rows is in its vector
 */
public record DataFile(
        long id,
        ParquetSource source,
        long addedAt,
        int part,
        long removedAt,
        long settledThrough,
        @Nullable VectorRef vector) {
    public static final long NOT_REMOVED = Long.MAX_VALUE;

    public int rows() {
        return source.rows();
    }

    public boolean visibleAt(long instant) {
        return addedAt <= instant && instant < removedAt;
    }

    public boolean removed() {
        return removedAt != NOT_REMOVED;
    }

    public DataFile withRemovedAt(long instant) {
        return new DataFile(id, source, addedAt, part, instant, settledThrough, vector);
    }

    public DataFile withVector(VectorRef grown) {
        return new DataFile(id, source, addedAt, part, removedAt, settledThrough, grown);
    }

    public DataFile withSettledThrough(long instant) {
        return new DataFile(id, source, addedAt, part, removedAt, instant, vector);
    }
}
