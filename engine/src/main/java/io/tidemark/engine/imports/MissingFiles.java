package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.MissingOriginals;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A writer that overwrites a partition, or renames a file, leaves the same rows under a new name, so no import may pass it. */
public record MissingFiles(Storage node, Server server, TableState table) {
    private static final int PARALLEL_READS = 32;
    private static final int MOST_NAMED_FILES = 5;

    /** @param listed what the folder holds now */
    void requireNoneBelow(String folder, Set<String> listed) {
        requireAll(liveIn(Folders.withAllBelow(folder)).filter(file -> !listed.contains(file)));
    }

    /** For files that are named one by one, as a shell does with a pattern. Of the files that the table reads, only those of their folders count. */
    void requireNoneBeside(List<String> files) {
        Folders folders = Folders.holding(files);
        Map<String, Long> counts = files.stream().collect(Collectors.groupingBy(Folders::of, Collectors.counting()));
        liveIn(folders).collect(Collectors.groupingBy(Folders::of)).forEach((folder, known) -> {
            Set<String> listed = listed(folder, known.size() + counts.getOrDefault(folder, 0L));
            requireAll(known.stream().filter(file -> !listed.contains(file)));
        });
        requireOriginals(folders.common(), Set.of());
    }

    /** Of the files that the table no longer reads. Their absence harms only an import that has new ones. */
    void requireOriginals(String place, Set<String> listed) {
        if (server.awaitsSearchForOriginals(table)) {
            throw ErrorCode.REFUSED.error(
                    "Cannot import from " + place + ": an earlier release forgot files that table '"
                            + table.name()
                            + "' once took, so a new file may hold their rows again. They are looked for once every node"
                            + " is upgraded and has no --feature-level below 6. Import again then.");
        }
        MissingOriginals originals = new MissingOriginals(node, table);
        List<String> missing =
                originals.all(listed).distinct().limit(MOST_NAMED_FILES + 1).toList();
        if (!missing.isEmpty()) {
            throw ErrorCode.INVALID.error(
                    "Cannot import from " + place + ": table '" + table.name()
                            + "' once took files that are now missing, so a new file may hold their rows again: "
                            + missing.stream()
                                    .limit(MOST_NAMED_FILES)
                                    .map(originals::describe)
                                    .distinct()
                                    .collect(Collectors.joining(", "))
                            + (missing.size() > MOST_NAMED_FILES ? " and more" : "")
                            + ". Give a renamed file its name back, and delete an overwritten file's rows from the table."
                            + " Then, or if they were deleted on purpose, run `tidemark import` once with --accept-missing for the folder that had them,"
                            + " or with --accept-missing-in and that folder. For an erased path, that is the folder named here.");
        }
    }

    /** In a bucket that spares a request for each file. On a disk it would fail for any link to a folder. */
    private Set<String> listed(String folder, long expected) {
        return Locations.isFileUri(folder)
                ? Set.of()
                : node.store().list(folder, Math.toIntExact(2 * expected)).stream()
                        .map(ObjectInfo::location)
                        .collect(Collectors.toSet());
    }

    private Stream<String> liveIn(Folders folders) {
        return table.filesAt(table.instant(), FileQuery.in(folders).and(FileQuery.with(FileTrait.OUTSIDE_STORE)))
                .map(file -> file.source().location());
    }

    private void requireAll(Stream<String> files) {
        node.scheduler()
                .map(
                        files.toList(),
                        PARALLEL_READS,
                        file -> node.store()
                                .stat(file)
                                .orElseThrow(() ->
                                        ErrorCode.INVALID.error("Cannot import from " + Folders.of(file) + ": table '"
                                                + table.name() + "' still reads " + file
                                                + ", which is missing, so a new file may hold its rows again."
                                                + " Put it back, or drop its rows with `tidemark repair " + table.name()
                                                + " --give-up "
                                                + file + "`."))
                                .size());
    }
}
