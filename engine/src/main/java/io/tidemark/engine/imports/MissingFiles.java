package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A writer that overwrites a partition, or renames a file, leaves the same rows under a new name, so no import may pass it. */
record MissingFiles(Storage node, TableState table) {
    private static final int PARALLEL_READS = 32;

    /** @param listed what the folder holds now */
    void requireNoneBelow(String folder, Set<String> listed) {
        requireAll(live(file -> file.startsWith(folder) && !listed.contains(file)));
    }

    /** For files that are named one by one, as a shell does with a pattern. Only their own folders count. */
    void requireNoneBeside(List<String> files) {
        Map<String, Long> counts =
                files.stream().collect(Collectors.groupingBy(MissingFiles::folderOf, Collectors.counting()));
        live(file -> counts.containsKey(folderOf(file)))
                .collect(Collectors.groupingBy(MissingFiles::folderOf))
                .forEach((folder, known) -> {
                    Set<String> listed = listed(folder, known.size() + counts.getOrDefault(folder, 0L));
                    requireAll(known.stream().filter(file -> !listed.contains(file)));
                });
    }

    /** In a bucket that spares a request for each file. On a disk it would fail for any link to a folder. */
    private Set<String> listed(String folder, long expected) {
        return Locations.isFileUri(folder)
                ? Set.of()
                : node.store().list(folder, Math.toIntExact(2 * expected)).stream()
                        .map(ObjectInfo::location)
                        .collect(Collectors.toSet());
    }

    private Stream<String> live(Predicate<String> wanted) {
        return table.filesAt(table.instant(), FileQuery.with(FileTrait.OUTSIDE_STORE))
                .map(file -> file.source().location())
                .filter(wanted);
    }

    private void requireAll(Stream<String> files) {
        node.scheduler()
                .map(
                        files.toList(),
                        PARALLEL_READS,
                        file -> node.store()
                                .stat(file)
                                .orElseThrow(() ->
                                        ErrorCode.INVALID.error("Cannot import from " + folderOf(file) + ": table '"
                                                + table.name() + "' still reads " + file
                                                + ", which is missing, so a new file may hold its rows again."
                                                + " Put it back, or drop its rows with `tidemark repair " + table.name()
                                                + " --give-up "
                                                + file + "`."))
                                .size());
    }

    private static String folderOf(String file) {
        return file.substring(0, file.lastIndexOf('/') + 1);
    }
}
