package io.tidemark.iceberg.transfer;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PartitionFolder;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.imports.LoggedFiles;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.engine.imports.PathSpellings;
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
import io.tidemark.store.Locations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Reads a folder of Parquet files. Folders named {@code column=value}, as Hive and Spark write them, give columns. */
final class FolderSource {
    private static final int PARALLEL_READS = 32;

    /** Stands for all files that have its folder and its outline. */
    private record Sample(String location, FileOutline outline, PathValues path) {}

    private record Found(String location, Sample like) {}

    private final NodeContext context;
    private final ImportPolicy policy;
    private final int level;

    /** @param level the feature level that the table will have */
    FolderSource(NodeContext context, ImportPolicy policy, int level) {
        this.level = level;
        this.context = context;
        this.policy = policy;
    }

    /** @param listed each place in its order, with its data files */
    ForeignTable read(FooterSteps footers, TaskBoard board, String tableId, Map<String, List<String>> listed) {
        Map<String, String> folders = new LinkedHashMap<>();
        List<String> sources = List.copyOf(listed.keySet());
        List<List<String>> checked = context.scheduler()
                .map(
                        sources,
                        PARALLEL_READS,
                        source -> Objects.requireNonNull(listed.get(source)).stream()
                                .map(policy::check)
                                .toList());
        for (int i = 0; i < sources.size(); i++) {
            String folder = Locations.asFolder(policy.check(sources.get(i)));
            checked.get(i).forEach(file -> folders.putIfAbsent(file, folder));
        }
        List<String> locations = List.copyOf(folders.keySet());

        // A named file, or those behind links. The folder's own logs have been looked for.
        LoggedFiles logged = new LoggedFiles(context, policy);
        logged.requireLive(folders.entrySet().stream()
                .filter(file -> !file.getKey().startsWith(file.getValue()))
                .map(Map.Entry::getKey)
                .toList());
        logged.requireIcebergMetadata(locations);
        int threads = footers.read(
                context, board, tableId, locations, NewPartitions.parallelFooters(context, locations.getFirst()));
        List<Found> files = withSamples(
                folders,
                context.parquet()
                        .inspectForBuilds(
                                tableId, locations, location -> location, threads, context.parquet()::outlineOf));
        List<Sample> samples = files.stream()
                .filter(file -> file.location.equals(file.like.location))
                .map(Found::like)
                .toList();
        Schema schema = Schemas.create(columnsOf(samples, files), List.of());
        DurationUnits units = new DurationUnits(schema);
        ofEachOutline(samples).forEach(file -> units.add(file.location, RowInput.unitsIn(file.outline)));
        List<Column> guessed = schema.columns().stream()
                .filter(column -> InputRules.isRisky(column.type()))
                .toList();
        requireOneKindOfTime(guessed, samples);
        Map<String, String> properties = new HashMap<>(units.added());
        List<String> named = listed.values().stream().flatMap(List::stream).toList();
        properties.putAll(PathLevels.passedIn(schema, named, locations));
        if (!guessed.isEmpty()) {
            properties.putAll(InputProperties.guessing(guessed));
        }
        // Equal outlines are one object, and fitting a wide one costs more than all else that is done for a file.
        Map<FileOutline, Map<Binding, Binding>> fits = new IdentityHashMap<>();
        Map<Sample, Binding> bindings = new IdentityHashMap<>();
        for (Sample file : samples) {
            bindings.put(
                    file,
                    fits.computeIfAbsent(file.outline, _ -> new HashMap<>())
                            .computeIfAbsent(
                                    bind(schema, file),
                                    bound -> bound.fittedTo(file.outline, schema.columns(), level)));
        }
        return new ForeignTable(
                new Description(schema.columns(), List.of(), Map.of()),
                0,
                files.stream()
                        .map(file -> new ForeignTable.File(
                                file.location, Objects.requireNonNull(bindings.get(file.like)), new RoaringBitmap()))
                        .toList(),
                properties);
    }

    /** @param folders by each file's location, the folder that it was found in */
    private static List<Found> withSamples(Map<String, String> folders, List<FileOutline> outlines) {
        Map<FileOutline, Map<List<String>, Sample>> samples = new IdentityHashMap<>();
        List<Found> files = new ArrayList<>();
        folders.forEach((location, folder) -> {
            FileOutline outline = outlines.get(files.size());
            files.add(new Found(
                    location,
                    samples.computeIfAbsent(outline, _ -> new HashMap<>())
                            .computeIfAbsent(
                                    List.of(folder, location.substring(0, location.lastIndexOf('/'))),
                                    _ -> new Sample(location, outline, PathValues.below(folder, location)))));
        });
        return files;
    }

    /** Equal outlines are one object, and a wide table would list its fields again for each folder. */
    private static List<Sample> ofEachOutline(List<Sample> samples) {
        Set<FileOutline> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        return samples.stream().filter(sample -> seen.add(sample.outline)).toList();
    }

    private static void requireOneKindOfTime(List<Column> columns, List<Sample> samples) {
        for (Sample file : ofEachOutline(samples)) {
            InputRules.timesAsNumbers(columns, file.outline).ifPresent(column -> {
                throw file.path.refuse(
                        "it has timestamps in '" + column.name() + "', and other files have plain numbers."
                                + " Write them alike. If the numbers count nanoseconds, create the table first, with that"
                                + " column as long, and import into it.");
            });
            InputRules.otherZone(columns, file.outline).ifPresent(column -> {
                throw file.path.refuse("its timestamps in '" + column.name() + "' differ in having a zone from those of"
                        + " other files. Write them alike. If the times with no zone are UTC, create the table first,"
                        + " with that column as timestamptz, and import into it.");
            });
        }
    }

    /** A later commit names no folder and goes by the whole path. The same file must not give other values here. */
    private static Binding bind(Schema schema, Sample file) {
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

    private List<Column> storedColumns(List<Sample> samples, List<Found> files) {
        Set<FileField> fields = new LinkedHashSet<>();
        Set<FileField> filled = new LinkedHashSet<>();
        for (Sample file : ofEachOutline(samples)) {
            fields.addAll(file.outline.fieldsForNewTable(file.location));
            file.outline.filledFields().forEach(filled::add);
        }
        // With no statistics an empty column looks filled. Pages are asked only where the files' types disagree.
        for (Column column : CommonColumns.of(List.copyOf(fields), filled)) {
            List<FileField> versions = filled.stream()
                    .filter(field -> field.name().equalsIgnoreCase(column.name()))
                    .toList();
            if (versions.size() > 1 && !versions.stream().allMatch(field -> Binding.fits(field, column))) {
                versions.stream().filter(field -> !anyHasValueIn(field, files)).forEach(filled::remove);
            }
        }
        return CommonColumns.of(List.copyOf(fields), filled);
    }

    private boolean anyHasValueIn(FileField field, List<Found> files) {
        List<Found> suspects = files.stream()
                .filter(file -> file.like.outline.filledFields().anyMatch(field::equals))
                .toList();
        // The first file nearly always has one.
        for (int from = 0, to = 1; from < suspects.size(); from = to, to += PARALLEL_READS) {
            List<Boolean> found = context.scheduler()
                    .map(
                            suspects.subList(from, Math.min(to, suspects.size())),
                            PARALLEL_READS,
                            file -> context.parquet().hasValueIn(file.location, field.name()));
            if (found.contains(true)) {
                return true;
            }
        }
        return false;
    }

    /** Every column that any file has, and then those that are only in paths. */
    private List<ColumnDefinition> columnsOf(List<Sample> samples, List<Found> files) {
        Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
        storedColumns(samples, files)
                .forEach(column -> columns.put(column.name().toLowerCase(Locale.ROOT), ColumnDefinition.of(column)));
        Map<String, String> names = new LinkedHashMap<>();
        Map<String, Set<String>> values = new HashMap<>();
        for (Sample file : samples) {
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
