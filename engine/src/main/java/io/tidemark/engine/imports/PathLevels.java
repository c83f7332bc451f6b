package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.columns.PartitionFolder;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.Locations;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a level of {@code name=value} folders that a table has no column for, since its values would be lost. */
public final class PathLevels {
    private PathLevels() {}

    /** For the files of a folder: each level inside it needs a column. */
    static void checkBelow(String folder, Schema schema, List<String> files) {
        for (String file : files) {
            for (PartitionFolder level : PathValues.below(folder, file).partitions()) {
                if (!isColumn(schema, level)) {
                    throw unknown(file, level.column());
                }
            }
        }
    }

    /**
     * However the files were named: a level beside the table's partitions needs one, unless earlier files had it too.
     * In an import, it must also have the same value as in those.
     * Returns the properties that remember those, since the earlier files may be compacted away.
     */
    static Map<String, String> checkNew(TableState table, List<String> files, boolean imports) {
        return checkNew(table, files, file -> imports ? levelsOfOneValue(table.schema(), file) : List.of());
    }

    /** @param ofOneValue gives the levels of a file that must be as in earlier files */
    private static Map<String, String> checkNew(
            TableState table, List<String> files, Function<String, List<PartitionFolder>> ofOneValue) {
        Map<String, String> properties = table.header().properties();
        Set<String> passed = new TreeSet<>(
                List.of(HeaderNote.PASSED_LEVELS.in(properties).orElse("").split("/")));
        boolean partitioned = !PathColumns.of(properties).isEmpty();
        boolean grown = false;
        for (String file : files) {
            for (String level : unknownLevels(table.schema(), file)) {
                if (passed.add(level.toLowerCase(Locale.ROOT))) {
                    if (partitioned && !isInRetainedFiles(table, level)) {
                        throw unknown(file, level);
                    }
                    grown = true;
                }
            }
        }
        if (files.stream().anyMatch(file -> !ofOneValue.apply(file).isEmpty())) {
            // An earlier release noted no values, but its first file may still show them.
            if (passed.stream().noneMatch(level -> level.contains("="))
                    && table.file(0) instanceof DataFile first
                    && first.imported()) {
                grown |= addValues(ofOneValue, List.of(first.source().location()), passed);
            }
            grown |= addValues(ofOneValue, files, passed);
        }
        return grown ? HeaderNote.PASSED_LEVELS.of(String.join("/", passed)) : Map.of();
    }

    /** The same for files whose rows a writer copies. The table keeps no note of them, and the writer compares their keys. */
    public static void checkCopied(TableState table, List<String> files) {
        checkNew(table, files, file -> levelsWithNoColumn(table.schema(), file));
    }

    /**
     * Those of a writer's files that need that check. A lone level such as {@code run=7} is often no value of the rows, so it counts
     * only where it may be all that tells two keys apart.
     */
    public static List<String> unclearAmongCopied(Schema schema, boolean keyed, List<String> files) {
        List<String> inLevels = files.stream()
                .filter(file -> !levelsWithNoColumn(schema, file).isEmpty())
                .toList();
        boolean differ = inLevels.stream()
                        .map(file -> levelsWithNoColumn(schema, file).toString())
                        .distinct()
                        .count()
                > 1;
        return keyed && differ
                ? inLevels
                : inLevels.stream()
                        .filter(file -> !unknownLevels(schema, file).isEmpty())
                        .toList();
    }

    /** The levels above a file that no column takes, however it is reached. */
    public static Set<String> lostIn(Schema schema, List<String> locations) {
        return locations.stream()
                .flatMap(file -> allWithNoColumn(schema, file).stream())
                .map(String::valueOf)
                .collect(Collectors.toSet());
    }

    /** Returns whether any was new, and refuses a second value of one level. */
    private static boolean addValues(
            Function<String, List<PartitionFolder>> ofOneValue, List<String> files, Set<String> passed) {
        boolean grown = false;
        for (String file : files) {
            List<PartitionFolder> levels = ofOneValue.apply(file);
            for (PartitionFolder level : levels) {
                String start = level.column().toLowerCase(Locale.ROOT) + "=";
                if (!passed.contains(withValue(level)) && passed.stream().anyMatch(other -> other.startsWith(start))) {
                    throw ErrorCode.INVALID.error(
                            "Cannot import " + file + ": its path gives another '" + level.column()
                                    + "' than those of earlier files, and the table has no such column. Import the folder above"
                                    + " them into a new table. Or add the column, which is then null in the earlier rows.");
                }
            }
            grown |= passed.addAll(levels.stream().map(PathLevels::withValue).toList());
        }
        return grown;
    }

    /** The properties of a new table of these files. */
    public static Map<String, String> passedIn(Schema schema, List<String> files) {
        Map<String, String> above = new HashMap<>();
        for (String file : files) {
            List<PartitionFolder> levels = PathValues.of(file).partitions();
            for (PartitionFolder level : levels) {
                String first = above.computeIfAbsent(level.column(), _ -> level.toString());
                if (!isColumn(schema, level)
                        && levels.stream().map(String::valueOf).noneMatch(first::equals)) {
                    throw ErrorCode.INVALID.error(
                            "Cannot import " + file + ": its path gives another '" + level.column()
                                    + "' than those of the other places, and a table takes no column from there. Import the folder above them.");
                }
            }
        }
        String passed = files.stream()
                .flatMap(file -> Stream.concat(
                        unknownLevels(schema, file).stream(),
                        allWithNoColumn(schema, file).stream().map(PathLevels::withValue)))
                .map(level -> level.toLowerCase(Locale.ROOT))
                .distinct()
                .collect(Collectors.joining("/"));
        return passed.isEmpty() ? Map.of() : HeaderNote.PASSED_LEVELS.of(passed);
    }

    private static boolean isInRetainedFiles(TableState table, String level) {
        return table.retainedFiles(FileTrait.OUTSIDE_STORE)
                .map(DataFile::source)
                .flatMap(source -> unknownLevels(table.schema(), source.location()).stream())
                .anyMatch(level::equalsIgnoreCase);
    }

    /** The value is a digest, since the table must be able to erase what its paths held. */
    private static String withValue(PartitionFolder level) {
        return level.column().toLowerCase(Locale.ROOT) + "="
                + Long.toHexString(KeyHash.of(level.toString().getBytes(StandardCharsets.UTF_8)));
    }

    private static List<String> unknownLevels(Schema schema, String file) {
        return PathValues.of(file).namesAny(schema)
                ? levelsWithNoColumn(schema, file).stream()
                        .map(PartitionFolder::column)
                        .toList()
                : List.of();
    }

    /** With a key, any level may be all that keeps one row from replacing another. */
    private static List<PartitionFolder> levelsOfOneValue(Schema schema, String file) {
        return schema.keyed() ? allWithNoColumn(schema, file) : levelsWithNoColumn(schema, file);
    }

    private static List<PartitionFolder> allWithNoColumn(Schema schema, String file) {
        return PathValues.of(file).partitions().stream()
                .filter(level -> !isColumn(schema, level))
                .toList();
    }

    /** Those inside the outermost level that is a column, and those directly around it or the file. A plain folder ends a table. */
    private static List<PartitionFolder> levelsWithNoColumn(Schema schema, String file) {
        List<PartitionFolder> unknown = new ArrayList<>();
        boolean inside = false;
        for (String name : file.substring(0, file.lastIndexOf('/')).split("/", -1)) {
            Optional<PartitionFolder> level =
                    name.contains("=") ? PartitionFolder.of(name, Locations.isFileUri(file)) : Optional.empty();
            if (level.isEmpty() && !inside) {
                unknown.clear();
            } else if (level.isPresent() && isColumn(schema, level.get())) {
                inside = true;
            } else {
                level.ifPresent(unknown::add);
            }
        }
        return unknown;
    }

    private static boolean isColumn(Schema schema, PartitionFolder level) {
        return schema.columns().stream().anyMatch(column -> column.name().equalsIgnoreCase(level.column()));
    }

    private static TidemarkException unknown(String file, String column) {
        return ErrorCode.INVALID.error("Cannot import " + file + ": its path gives the unknown column '" + column
                + "'. Add it to the table first, or rename the folder.");
    }
}
