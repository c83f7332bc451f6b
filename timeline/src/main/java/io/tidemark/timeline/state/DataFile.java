package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.tail.PartKeys;
import org.jspecify.annotations.Nullable;

/**
 * A data file and its life on the timeline.
 *
 * @param part its place among the parts of the commit that added it
 * @param foldedThrough every commit up to this instant that supersedes one of its rows is in its vector
 * @param registered a writer added it from outside the store, which unlike an import leaves it to compaction
 * @param upserted all its rows are known to come from commits that superseded their keys, so no live one is a duplicate, but for {@link HeaderNote#REVIVED_ROWS}
 */
public record DataFile(
        long id,
        ParquetSource source,
        long addedAt,
        int part,
        long removedAt,
        @JsonProperty("settledThrough") long foldedThrough,
        @Nullable VectorRef vector,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean registered,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean upserted) {
    public static final long NOT_REMOVED = Long.MAX_VALUE;

    public DataFile(
            long id,
            ParquetSource source,
            long addedAt,
            int part,
            long removedAt,
            long foldedThrough,
            @Nullable VectorRef vector) {
        this(id, source, addedAt, part, removedAt, foldedThrough, vector, false, false);
    }

    /** Whether an import brought it, so that it stays in place until its owner asks otherwise. */
    public boolean imported() {
        return source.outsideStore() && !registered;
    }

    /** Null if its table has no partitions, or if its rows may be in several. */
    public @Nullable Partition partition() {
        return source.binding().partition();
    }

    public int deadRows() {
        return vector == null ? 0 : vector.deadRows();
    }

    public DataFile withSource(ParquetSource same) {
        return new DataFile(id, same, addedAt, part, removedAt, foldedThrough, vector, registered, upserted);
    }

    public int rows() {
        return source.rows();
    }

    public boolean visibleAt(long instant) {
        return addedAt <= instant && instant < removedAt;
    }

    /** Its place against a part of a commit, in the order in which files get their ids. */
    public int compareWith(PartKeys other) {
        return addedAt != other.instant()
                ? Long.compare(addedAt, other.instant())
                : Integer.compare(part, other.part());
    }

    public boolean removed() {
        return removedAt != NOT_REMOVED;
    }

    public DataFile withRemovedAt(long instant) {
        return new DataFile(id, source, addedAt, part, instant, foldedThrough, vector, registered, upserted);
    }

    public DataFile withVector(VectorRef grown) {
        return new DataFile(id, source, addedAt, part, removedAt, foldedThrough, grown, registered, upserted);
    }

    public DataFile withDeletesOf(DataFile earlier) {
        return new DataFile(
                id, source, addedAt, part, removedAt, earlier.foldedThrough, earlier.vector, registered, upserted);
    }

    public DataFile withFoldedThrough(long instant) {
        return new DataFile(id, source, addedAt, part, removedAt, instant, vector, registered, upserted);
    }
}
