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
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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

    /** The levels that the table's owner has said to hold no value of the rows, in lower case. */
    public static List<String> ignoredBy(TableHeader table) {
        return namesIn(HeaderNote.IGNORED_FOLDERS, table);
    }

    /** The property that says so of just these. */
    public static Map<String, String> ignoring(List<String> names) {
        for (String name : names) {
            if (name.isEmpty() || name.contains("/") || name.contains("=")) {
                throw ErrorCode.INVALID.error("Invalid folder name '" + name
                        + "': give only what comes before the '=', such as run for run=7/");
            }
        }
        return HeaderNote.IGNORED_FOLDERS.of(
                names.stream().map(PathLevels::lowerCase).distinct().collect(Collectors.joining("/")));
    }

    /** For the files of a folder: each level inside it needs a column. */
    static void checkBelow(String folder, TableHeader table, List<String> files) {
        for (String file : files) {
            for (PartitionFolder level : PathValues.below(folder, file).partitions()) {
                if (isUnexplained(table, level)) {
                    throw unknown(table, file, level.column());
                }
            }
        }
    }

    /**
     * With a key, any level may be all that keeps one row from replacing another, and {@code region=fr} looks just like
     * {@code run=2}. So each needs a column or the owner's word, unless the table's import had that very folder above it.
     */
    public static void checkKeyed(TableHeader table, List<String> files) {
        if (!table.schema().keyed()) {
            return;
        }
        List<String> passed = namesIn(HeaderNote.PASSED_LEVELS, table);
        for (String file : files) {
            for (PartitionFolder level : PathValues.of(file).partitions()) {
                if (isUnexplained(table, level) && !passed.contains(withValue(level))) {
                    throw unknown(table, file, level.column());
                }
            }
        }
    }

    /**
     * With no key, a level beside the table's partitions needs a column, unless earlier files had it too. In an import, it must
     * also have the same value as in those. Returns the properties that remember those, since the earlier files may be compacted away.
     */
    public static Map<String, String> checkNew(TableState table, List<String> files, boolean oneValue) {
        TableHeader header = table.header();
        if (header.schema().keyed()) {
            checkKeyed(header, files);
            return Map.of();
        }
        Function<String, List<PartitionFolder>> ofOneValue = file -> oneValue
                ? levelsWithNoColumn(header.schema(), file).stream()
                        .filter(level -> isUnexplained(header, level))
                        .toList()
                : List.of();
        Set<String> passed = new TreeSet<>(namesIn(HeaderNote.PASSED_LEVELS, header));
        boolean partitioned = !PathColumns.of(header.properties()).isEmpty();
        boolean grown = false;
        for (String file : files) {
            for (String level : unknownLevels(table.schema(), file)) {
                if (!ignoredBy(header).contains(lowerCase(level)) && passed.add(lowerCase(level))) {
                    if (partitioned && !isInRetainedFiles(table, level)) {
                        throw unknown(header, file, level);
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

    /** Those of a writer's files that need that check. With no key, a lone level such as {@code run=7} does not. */
    public static List<String> unclearAmongCopied(Schema schema, boolean keyed, List<String> files) {
        return files.stream()
                .filter(file -> !(keyed ? allWithNoColumn(schema, file) : unknownLevels(schema, file)).isEmpty())
                .toList();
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
                                    + " them into a new table. Or add the column, which is then null in the earlier rows. If it is no value of the rows,"
                                    + " name it with `tidemark table input --ignore-folders`.");
                }
            }
            grown |= passed.addAll(levels.stream().map(PathLevels::withValue).toList());
        }
        return grown;
    }

    /** The properties of a new table of these files, as they were named and as links lead. */
    public static Map<String, String> passedIn(Schema schema, List<String> named, List<String> real) {
        List<String> ofNamed = firstOfEachFolder(named);
        List<String> ofReal = firstOfEachFolder(real);
        requireOneValueAbove(schema, ofNamed);
        requireOneValueAbove(schema, ofReal);
        String passed = Stream.concat(ofReal.stream(), ofNamed.stream())
                .flatMap(file -> Stream.concat(
                        unknownLevels(schema, file).stream(),
                        allWithNoColumn(schema, file).stream().map(PathLevels::withValue)))
                .map(level -> level.toLowerCase(Locale.ROOT))
                .distinct()
                .collect(Collectors.joining("/"));
        return passed.isEmpty() ? Map.of() : HeaderNote.PASSED_LEVELS.of(passed);
    }

    /** A file's own name is no level. */
    private static List<String> firstOfEachFolder(List<String> files) {
        Set<String> seen = new HashSet<>();
        return files.stream()
                .filter(file -> seen.add(file.substring(0, file.lastIndexOf('/') + 1)))
                .toList();
    }

    private static void requireOneValueAbove(Schema schema, List<String> files) {
        Map<String, String> above = new HashMap<>();
        for (String file : files) {
            List<PartitionFolder> levels = PathValues.of(file).partitions();
            for (PartitionFolder level : levels) {
                String first = above.computeIfAbsent(lowerCase(level.column()), _ -> level.toString());
                if (!isColumn(schema, level)
                        && levels.stream().map(String::valueOf).noneMatch(first::equals)) {
                    throw ErrorCode.INVALID.error(
                            "Cannot import " + file + ": its path gives another '" + level.column()
                                    + "' than those of the other places, and a table takes no column from there. Import the folder above them.");
                }
            }
        }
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

    private static boolean isUnexplained(TableHeader table, PartitionFolder level) {
        return !isColumn(table.schema(), level) && !ignoredBy(table).contains(lowerCase(level.column()));
    }

    private static List<String> namesIn(HeaderNote<String> note, TableHeader table) {
        return note.in(table).stream()
                .flatMap(names -> Stream.of(names.split("/")))
                .filter(name -> !name.isEmpty())
                .toList();
    }

    private static String lowerCase(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    private static TidemarkException unknown(TableHeader table, String file, String column) {
        String names =
                Stream.concat(ignoredBy(table).stream(), Stream.of(column)).collect(Collectors.joining(","));
        return ErrorCode.INVALID.error("Cannot take " + file + ": its path gives the unknown column '" + column + "'. "
                + (table.schema().keyed()
                        ? "If that tells rows apart, the table needs it in its key. If it is a value of the rows, add the column."
                        : "If it is a value of the rows, add the column.")
                + " Otherwise run `tidemark table input " + table.name() + " --ignore-folders " + names + "`.");
    }
}
