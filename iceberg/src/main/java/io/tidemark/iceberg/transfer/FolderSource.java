package io.tidemark.iceberg.transfer;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.imports.DurationUnits;
import io.tidemark.engine.imports.LoggedFiles;
import io.tidemark.engine.imports.PartitionFolder;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.engine.imports.PathSpellings;
import io.tidemark.engine.imports.PathValues;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.RowInput;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.store.ImportPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Reads a folder of Parquet files. Folders named {@code column=value}, as Hive and Spark write them, give columns. */
final class FolderSource {

    private record Found(String location, FileOutline outline, PathValues path) {}

    private final NodeContext context;
    private final ImportPolicy policy;

    FolderSource(NodeContext context, ImportPolicy policy) {
        this.context = context;
        this.policy = policy;
    }

    /** @param listed the data files at the source */
    ForeignTable read(String source, List<String> listed) {
        String folder = policy.check(source).replaceFirst("/?$", "/");
        List<String> locations = listed.stream().map(policy::check).distinct().toList();

        // A named file, or those behind links. The folder's own logs have been looked for.
        LoggedFiles logged = new LoggedFiles(context, policy);
        logged.requireLive(
                locations.stream().filter(file -> !file.startsWith(folder)).toList());
        logged.requireIcebergMetadata(locations);
        // Most files have the same outline, and one of a wide table is too large to keep for each.
        Map<FileOutline, FileOutline> outlines = new ConcurrentHashMap<>();
        List<Found> files = context.scheduler()
                .map(
                        locations,
                        Importer.PARALLEL_READS,
                        location -> new Found(
                                location,
                                outlines.computeIfAbsent(context.parquet().outlineOf(location), same -> same),
                                PathValues.below(folder, location)));
        Schema schema = Schemas.create(columnsOf(files), List.of());
        DurationUnits units = new DurationUnits(schema);
        files.forEach(file -> units.add(file.location, RowInput.unitsIn(file.outline)));
        List<Column> guessed = schema.columns().stream()
                .filter(column -> InputRules.isRisky(column.type(), false))
                .toList();
        requireOneKindOfTime(guessed, files);
        Map<String, String> properties = new HashMap<>(units.added());
        properties.putAll(PathLevels.passedIn(schema, locations));
        if (!guessed.isEmpty()) {
            properties.putAll(InputProperties.guessing(guessed));
        }
        return new ForeignTable(
                new Description(schema.columns(), List.of(), Map.of()),
                0,
                files.stream()
                        .map(file -> new ForeignTable.File(file.location, bind(schema, file), new RoaringBitmap()))
                        .toList(),
                properties);
    }

    private static void requireOneKindOfTime(List<Column> columns, List<Found> files) {
        for (Found file : files) {
            InputRules.otherZone(columns, file.outline).ifPresent(column -> {
                throw file.path.refuse("its timestamps in '" + column.name() + "' differ in having a zone from those of"
                        + " other files. Write them alike. If the times with no zone are UTC, create the table first,"
                        + " with that column as timestamptz, and import into it.");
            });
        }
    }

    /** A later commit names no folder and goes by the whole path. The same file must not give other values here. */
    private static Binding bind(Schema schema, Found file) {
        Binding binding = file.path.bind(schema, file.outline);
        for (int id : PathValues.of(file.location)
                .bind(schema, file.outline)
                .constants()
                .keySet()) {
            if (!binding.constants().containsKey(id)) {
                throw file.path.refuse(
                        "it lacks the column '" + schema.column(id).name()
                                + "', which may be null or have the value of a folder above the imported one."
                                + " Import that folder if it has the value, and otherwise rename it.");
            }
        }
        return binding;
    }

    /** Impala and older Hive leave text unmarked. Beside marked text it is text, unless some of it is not UTF-8. */
    private List<Column> storedColumns(List<Found> files) {
        List<FileField> fields = files.stream()
                .flatMap(file -> file.outline.fieldsForNewTable(file.location).stream())
                .toList();
        List<Column> asText = new CommonColumns(Type.Primitive.STRING).of(fields);
        List<Column> columns = new ArrayList<>(new CommonColumns(Type.Primitive.BINARY).of(fields));
        for (int i = 0; i < columns.size(); i++) {
            Column asBytes = columns.set(i, asText.get(i));
            if (!asBytes.equals(asText.get(i)) && !allFit(files, columns)) {
                columns.set(i, asBytes);
            }
        }
        return columns;
    }

    private boolean allFit(List<Found> files, List<Column> columns) {
        Schema schema =
                Schemas.create(columns.stream().map(ColumnDefinition::of).toList(), List.of());
        try {
            context.scheduler()
                    .map(
                            files,
                            Importer.PARALLEL_READS,
                            file -> context.parquet().inspectTrustingText(file.location, schema, _ -> Binding.BY_NAME));
            return true;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.INVALID) {
                throw e;
            }
            return false;
        }
    }

    /** Every column that any file has, and then those that are only in paths. */
    private List<ColumnDefinition> columnsOf(List<Found> files) {
        Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
        storedColumns(files)
                .forEach(column -> columns.put(column.name().toLowerCase(Locale.ROOT), ColumnDefinition.of(column)));
        Map<String, String> names = new LinkedHashMap<>();
        Map<String, Set<String>> values = new HashMap<>();
        for (Found file : files) {
            for (PartitionFolder partition : file.path.partitions()) {
                String name = partition.column().toLowerCase(Locale.ROOT);
                if (!columns.containsKey(name)) {
                    names.putIfAbsent(name, partition.column());
                    file.path
                            .constant(partition, Type.Primitive.STRING, file.outline)
                            .ifPresent(values.computeIfAbsent(name, _ -> new HashSet<>())::add);
                }
            }
        }
        names.forEach((name, spelling) -> columns.put(
                name,
                new ColumnDefinition(
                        spelling, Types.name(PathSpellings.guessType(values.getOrDefault(name, Set.of()))), false)));
        return List.copyOf(columns.values());
    }
}
