package io.tidemark.iceberg.read;

import static io.tidemark.format.parquet.write.StoredTypes.NO_FIELD_ID;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * Iceberg's generic reader takes the columns of a file with no field ids by position, and can ask just as Spark and Flink do.
 * So it is stopped by a file of no rows that has the wrong shape at each position. The others go by name, and pass.
 */
final class PositionalReaders {
    private PositionalReaders() {}

    static DataFile stopIn(MetadataFolder folder, Schema schema) {
        Set<Integer> nested = schema.columns().stream()
                .filter(column -> column.type().nested())
                .map(Column::id)
                .collect(Collectors.toSet());
        Type struct = new Type.Struct(List.of(new Column(NO_FIELD_ID, "none", Type.Primitive.LONG, false)));
        Stream<Column> misfits = IntStream.rangeClosed(1, schema.lastColumnId())
                .mapToObj(id -> new Column(
                        NO_FIELD_ID,
                        "not_to_be_read_by_position_" + id,
                        nested.contains(id) ? Type.Primitive.LONG : struct,
                        false));
        Stream<Column> required =
                schema.columns().stream().filter(Column::required).map(PositionalReaders::withNoIds);
        return folder.emptyFile(
                "columns-would-be-taken-by-position-" + schema.lastColumnId(),
                Stream.concat(misfits, required).toList());
    }

    private static Column withNoIds(Column column) {
        Type type = switch (column.type()) {
            case Type.Struct struct ->
                new Type.Struct(struct.fields().stream()
                        .map(PositionalReaders::withNoIds)
                        .toList());
            case Type.ListOf list -> new Type.ListOf(withNoIds(list.element()));
            case Type.MapOf map -> new Type.MapOf(withNoIds(map.key()), withNoIds(map.value()));
            default -> column.type();
        };
        return new Column(NO_FIELD_ID, column.name(), type, column.required());
    }
}
