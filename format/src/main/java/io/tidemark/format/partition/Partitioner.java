package io.tidemark.format.partition;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the partitions of a partitioned table's rows. Safe to share. */
public final class Partitioner {
    private final List<FieldTransform> fields;
    private final List<Column> columns;
    private final int[] places;

    private Partitioner(List<FieldTransform> fields, List<Column> columns) {
        this.fields = fields;
        this.columns = columns;
        this.places = fields.stream()
                .mapToInt(field -> columns.indexOf(field.column()))
                .toArray();
    }

    public static Partitioner ofWholeRows(Schema schema) {
        return new Partitioner(FieldTransform.allOf(schema), schema.columns());
    }

    /** For rows that have no other {@link #columns} than it needs. */
    public static Partitioner ofItsColumns(Schema schema) {
        List<FieldTransform> fields = FieldTransform.allOf(schema);
        return new Partitioner(
                fields, fields.stream().map(FieldTransform::column).distinct().toList());
    }

    public List<Column> columns() {
        return columns;
    }

    public Partition of(@Nullable Object[] row) {
        @Nullable String[] values = new String[places.length];
        for (int i = 0; i < places.length; i++) {
            Object value = row[places[i]];
            if (value != null) {
                values[i] = fields.get(i).apply(value).orElse(null);
                if (values[i] == null) {
                    return Partition.OTHER;
                }
            }
        }
        return new Partition(Arrays.asList(values));
    }

    /** Empty if there are no rows, or if they are in several. It stops at the first row that shows that. */
    public Optional<Partition> sharedBy(Iterator<Object[]> rows) {
        Partition first = rows.hasNext() ? of(rows.next()) : null;
        while (rows.hasNext()) {
            if (!of(rows.next()).equals(first)) {
                return Optional.empty();
            }
        }
        return Optional.ofNullable(first);
    }
}
