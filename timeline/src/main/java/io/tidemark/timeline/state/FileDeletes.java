package io.tidemark.timeline.state;

import java.util.Objects;
import java.util.function.LongBinaryOperator;

/** What upkeep asks about a file that has a vector. A page gives it with no need to decode the file. */
public record FileDeletes(
        long id,
        int rows,
        long bytes,
        int deadRows,
        long sinceMillis,
        long deletedAt,
        long foldedThrough,
        boolean imported) {
    /** The id of one that stands for several files. */
    public static final long SEVERAL = -1;

    public static FileDeletes of(DataFile file) {
        VectorRef vector = Objects.requireNonNull(file.vector());
        return new FileDeletes(
                file.id(),
                file.rows(),
                file.source().size(),
                vector.deadRows(),
                vector.sinceMillis(),
                vector.deletedAt(),
                file.foldedThrough(),
                file.imported());
    }

    /** Has the larger share of dead rows, is as far behind a deletion as either, and is imported only if both are. */
    FileDeletes worseWith(FileDeletes other, LongBinaryOperator since) {
        FileDeletes emptier = (long) deadRows * other.rows >= (long) other.deadRows * rows ? this : other;
        FileDeletes behind = deletedAt - foldedThrough >= other.deletedAt - other.foldedThrough ? this : other;
        return new FileDeletes(
                SEVERAL,
                emptier.rows,
                bytes + other.bytes,
                emptier.deadRows,
                since.applyAsLong(sinceMillis, other.sinceMillis),
                behind.deletedAt,
                behind.foldedThrough,
                imported && other.imported);
    }
}
