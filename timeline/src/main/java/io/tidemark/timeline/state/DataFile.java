package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.parquet.ParquetSource;
import org.jspecify.annotations.Nullable;

/**
 * A data file and its life on the timeline.
 *
 * @param part its place among the parts of the commit that added it
 * @param settledThrough every commit up to this instant that supersedes one of its rows is in its vector
 * @param registered a writer added it from outside the store, which unlike an import leaves it to compaction
 */
public record DataFile(
        long id,
        ParquetSource source,
        long addedAt,
        int part,
        long removedAt,
        long settledThrough,
        @Nullable VectorRef vector,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean registered) {
    public static final long NOT_REMOVED = Long.MAX_VALUE;

    public DataFile(
            long id,
            ParquetSource source,
            long addedAt,
            int part,
            long removedAt,
            long settledThrough,
            @Nullable VectorRef vector) {
        this(id, source, addedAt, part, removedAt, settledThrough, vector, false);
    }

    /** Whether an import brought it, so that it stays in place until its owner asks otherwise. */
    public boolean imported() {
        return source.outsideStore() && !registered;
    }

    public int deadRows() {
        return vector == null ? 0 : vector.deadRows();
    }

    public DataFile withSource(ParquetSource same) {
        return new DataFile(id, same, addedAt, part, removedAt, settledThrough, vector, registered);
    }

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
        return new DataFile(id, source, addedAt, part, instant, settledThrough, vector, registered);
    }

    public DataFile withVector(VectorRef grown) {
        return new DataFile(id, source, addedAt, part, removedAt, settledThrough, grown, registered);
    }

    public DataFile withSettledThrough(long instant) {
        return new DataFile(id, source, addedAt, part, removedAt, instant, vector, registered);
    }
}
