package io.tidemark.engine.plan;

import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A condition on one term, as a test of a file whose rows are not read. Plans, queries and deletions all ask it. */
public final class FileCondition {
    /** Which of a file's rows meet it. */
    public enum Rows {
        NONE,
        /** Only reading them tells. */
        SOME,
        ALL
    }

    private final IndexTerms term;
    private final KeyRanges ranges;
    private final @Nullable Column column;
    private final boolean holdsForNull;

    /** @param ranges of the term's keys, in which a row's must lie */
    public FileCondition(IndexTerms term, KeyRanges ranges) {
        byte[] nullKey = term.encoder().isNull().from();
        this.term = term;
        this.ranges = ranges;
        this.column = term.plain() ? term.fields().getFirst() : null;
        this.holdsForNull = ranges.contains(nullKey, 0, nullKey.length);
    }

    public Rows byPath(ParquetSource file) {
        if (column == null || !(file.binding().constants().get(column.id()) instanceof String text)) {
            return Rows.SOME;
        }
        byte[] key = term.encoder().encode(new Object[] {Values.parse(column.type(), text)});
        return ranges.contains(key, 0, key.length) ? Rows.ALL : Rows.NONE;
    }

    /** Empty if bounds decide nothing, as they say nothing of null or of a function's values. */
    public Optional<Column> boundedColumn() {
        return Optional.ofNullable(holdsForNull ? null : column);
    }

    /** @param bounds of the {@link #boundedColumn}, or null. Believe the answer only if they are our own or {@link ConfirmedBounds}. */
    public Rows byBounds(@Nullable KeyRange bounds, BooleanSupplier hasNoNulls) {
        if (bounds == null || column == null || holdsForNull) {
            return Rows.SOME;
        }
        if (!ranges.overlap(bounds)) {
            return Rows.NONE;
        }
        return ranges.enclose(bounds) && hasNoNulls.getAsBoolean() ? Rows.ALL : Rows.SOME;
    }
}
