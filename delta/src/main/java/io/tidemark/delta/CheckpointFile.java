package io.tidemark.delta;

import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.checkpoints.SidecarFile;
import io.delta.kernel.internal.util.FileNames;
import io.delta.kernel.types.StructType;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ObjectInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a checkpoint.
 *
 * @param parquet null for JSON. Its tag fails the reading of a checkpoint that has been written again.
 */
record CheckpointFile(String location, int rows, @Nullable ParquetSource parquet) {
    private static final List<Column> ADDS = columnOf(
            "add",
            new StructType(Stream.of("path", "partitionValues", "size", "deletionVector")
                    .map(AddFile.SCHEMA_WITHOUT_STATS::get)
                    .toList()));
    private static final List<Column> SIDECARS = columnOf("sidecar", SidecarFile.READ_SCHEMA);

    /** @param sidecars gets the location of each one that the file names */
    static CheckpointFile open(TableFolder table, ObjectInfo file, Consumer<String> sidecars) {
        String location = file.location();
        Consumer<FileAction.Line> note = line -> {
            if (line.sidecar() instanceof FileAction sidecar) {
                sidecars.accept(table.sidecar(sidecar.path().toString()));
            }
        };
        if (location.endsWith(".json")) {
            List<FileAction.Line> lines = FileAction.linesOf(table, location);
            lines.forEach(note);
            return new CheckpointFile(location, lines.size(), null);
        }
        Set<String> actions = new HashSet<>();
        ParquetFiles files = table.parquetFor(file);
        ParquetSource source = files.inspectUnchecked(location, fields -> {
            fields.forEach(field -> actions.add(field.name()));
            return Binding.BY_NAME;
        });
        if (actions.contains("sidecar") && !FileNames.isMultiPartCheckpointFile(TableFolder.nameOf(location))) {
            lines(files, source, SIDECARS, 0, source.rows()).forEach(note);
        }
        return new CheckpointFile(location, source.rows(), source);
    }

    Stream<FileAction> adds(TableFolder table, int first, int end) {
        Stream<FileAction.Line> lines = parquet == null
                ? FileAction.linesOf(table, location).subList(first, end).stream()
                : lines(
                        table.parquetFor(
                                new ObjectInfo(location, parquet.size(), Objects.requireNonNull(parquet.etag()))),
                        parquet,
                        ADDS,
                        first,
                        end);
        return lines.flatMap(line -> Stream.ofNullable(line.add()));
    }

    private static List<Column> columnOf(String action, StructType fields) {
        return DeltaSchema.parse(new StructType().add(action, fields).toJson(), false)
                .schema()
                .columns();
    }

    private static Stream<FileAction.Line> lines(
            ParquetFiles files, ParquetSource parquet, List<Column> action, int first, int end) {
        return files.fetch(parquet, action, IntStream.range(first, end).toArray()).stream()
                .filter(row -> row[0] != null)
                .map(row ->
                        DeltaJson.MAPPER.convertValue(Map.of(action.getFirst().name(), row[0]), FileAction.Line.class));
    }
}
