package io.tidemark.format.parquet;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Refuses a file whose footer shows a value that its table cannot hold. Statistics never decide what is read. */
final class StatisticsCheck {
    private StatisticsCheck() {}

    static void check(String location, FileMetaData metadata, Projection projection) {
        for (RowGroup group : metadata.getRow_groups()) {
            for (Projection.Source source : projection.sources()) {
                Column column = source.column();
                if (column != null && group.getNum_rows() > 0) {
                    String problem = problem(
                            source,
                            column.type(),
                            group.getColumns().get(source.leaf().index()).getMeta_data());
                    if (problem != null) {
                        throw new DamagedObjectException(
                                location, "column '" + source.leaf().name() + "' " + problem);
                    }
                }
            }
        }
    }

    private static @Nullable String problem(Projection.Source source, Type type, ColumnMetaData chunk) {
        Leaf leaf = source.leaf();
        Statistics statistics = chunk.isSetStatistics() ? chunk.getStatistics() : new Statistics();
        if (source.neverNull()
                && (statistics.getNull_count() > 0 || leaf.meaning().kind() == Meaning.Kind.ALWAYS_NULL)) {
            return "has nulls, but the table requires a value";
        }
        boolean narrows = Conversions.narrows(leaf, type);
        if (!narrows
                && leaf.meaning().kind() != Meaning.Kind.NANOS
                && leaf.meaning().kind() != Meaning.Kind.MILLIS) {
            return null;
        }
        if (!isWhole(statistics.getMin_value(), leaf) || !isWhole(statistics.getMax_value(), leaf)) {
            return narrows && statistics.getNull_count() != chunk.getNum_values()
                    ? "is " + Types.name(leaf.meaning().type()) + ", and no statistics show that it fits "
                            + Types.name(type)
                    : null;
        }
        try {
            Conversion conversion = Objects.requireNonNull(Conversions.of(leaf, type));
            for (byte[] bound : List.of(statistics.getMin_value(), statistics.getMax_value())) {
                conversion.value(bound, 0, bound.length);
            }
            return null;
        } catch (RuntimeException e) {
            return "has a value that does not fit " + Types.name(type) + ": " + e.getMessage()
                    + (leaf.meaning().kind() == Meaning.Kind.NANOS
                            ? ". To keep nanoseconds, create the table first, with this column as long"
                            : "");
        }
    }

    private static boolean isWhole(byte @Nullable [] bound, Leaf leaf) {
        return bound != null && (leaf.width() == 0 ? bound.length > 0 : bound.length == leaf.width());
    }
}
