package io.tidemark.delta;

import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.checkpoints.SidecarFile;
import io.delta.kernel.types.StructType;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a checkpoint.
 *
 * @param parquet null for JSON. Its tag fails the reading of a checkpoint that has been written again.
 */
record CheckpointFile(String location, int rows, @Nullable ParquetSource parquet, boolean mayHaveSidecars) {
    private static final List<Column> ADDS = columnOf(
            "add",
            new StructType(Stream.of("path", "partitionValues", "size", "deletionVector")
                    .map(AddFile.SCHEMA_WITHOUT_STATS::get)
                    .toList()));
    private static final List<Column> SIDECARS = columnOf("sidecar", SidecarFile.READ_SCHEMA);

    static CheckpointFile open(TableFolder table, String location) {
        if (location.endsWith(".json")) {
            return new CheckpointFile(
                    location, FileAction.linesOf(table, location).size(), null, true);
        }
        Set<String> actions = new HashSet<>();
        ParquetSource source = table.parquet().inspectUnchecked(location, fields -> {
            fields.forEach(field -> actions.add(field.name()));
            return Binding.BY_NAME;
        });
        return new CheckpointFile(location, source.rows(), source, actions.contains("sidecar"));
    }

    Stream<FileAction> adds(TableFolder table, int first, int end) {
        return lines(table, ADDS, first, end).flatMap(line -> Stream.ofNullable(line.add()));
    }

    List<String> sidecars(TableFolder table) {
        return !mayHaveSidecars
                ? List.of()
                : lines(table, SIDECARS, 0, rows)
                        .flatMap(line -> Stream.ofNullable(line.sidecar()))
                        .map(sidecar -> table.sidecar(sidecar.path().toString()))
                        .toList();
    }

    private static List<Column> columnOf(String action, StructType fields) {
        return DeltaSchema.parse(new StructType().add(action, fields).toJson(), false)
                .schema()
                .columns();
    }

    private Stream<FileAction.Line> lines(TableFolder table, List<Column> action, int first, int end) {
        if (parquet == null) {
            return FileAction.linesOf(table, location).subList(first, end).stream();
        }
        return table
                .parquet()
                .fetch(parquet, action, IntStream.range(first, end).toArray())
                .stream()
                .filter(row -> row[0] != null)
                .map(row ->
                        DeltaJson.MAPPER.convertValue(Map.of(action.getFirst().name(), row[0]), FileAction.Line.class));
    }
}
