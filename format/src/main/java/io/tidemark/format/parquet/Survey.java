package io.tidemark.format.parquet;

import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TakeIn} keeps of a footer that it read before it knew the file's binding: a few hundred bytes, which
 * nearly always spare a second read.
 *
 * @param asStored what the check of its values gave with each column at its own type, or null if that settles nothing
 * @param neverNull the leaves whose statistics rule out nulls
 */
record Survey(FileOutline outline, ParquetSource source, ValueCheck.@Nullable Verdict asStored, BitSet neverNull) {
    /** Null if the table asks more of a column than its own type does, so that the statistics are needed again. */
    ValueCheck.@Nullable Verdict verdictOn(Projection projection, List<Integer> deciding) {
        return projection.sources().stream()
                        .allMatch(source -> asksNoMore(source) && !ValueCheck.fitsByValues(source, deciding))
                ? asStored
                : null;
    }

    boolean isLike(Survey other) {
        return outline.equals(other.outline)
                && Objects.equals(asStored, other.asStored)
                && neverNull.equals(other.neverNull);
    }

    private boolean asksNoMore(Projection.Source source) {
        Column column = source.column();
        return (source.nullLevels().isEmpty()
                        || (source.neverNull() && neverNull.get(source.leaf().index())))
                && (column == null
                        || !(Conversions.narrows(source.leaf(), column.type())
                                || (source.leaf().meaning().kind() == Kind.INT96
                                        && column.type() == Type.Primitive.LONG)));
    }
}
