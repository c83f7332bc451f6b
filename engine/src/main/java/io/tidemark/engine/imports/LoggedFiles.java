package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.store.ForeignLog;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.TableLogs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps an import from taking a named file that the table around it does not have, or has with deleted rows. */
public record LoggedFiles(Storage context, ImportPolicy policy) {
    private static final int PARALLEL_LOOKS = 128;
    private static final int PARALLEL_LOOKS_IN_FOLDERS = 8;

    /** As Iceberg's Java and Python libraries name a data file: maybe a hash, its partition's number, its task's, and its write's UUID. Trino has its query's id in place of the numbers. */
    private static final Pattern NAMED_BY_ICEBERG = Pattern.compile(
            "(([01]+-)?[0-9]{5,}-[0-9]+|[0-9]{8}_[0-9]{6}_[0-9]{5,}_[a-z0-9]{5})-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}[^/]*\\.parquet");

    /** Takes checked locations. */
    public void requireLive(List<String> files) {
        requireLiveInLogs(files);
        requireIcebergMetadata(files);
    }

    /** An Iceberg table can keep its data anywhere, and nothing there leads to its metadata. */
    public void requireIcebergMetadata(List<String> files) {
        TableLogs logs = new TableLogs(context.store(), policy::allows);
        Map<ForeignLog, Boolean> seen = new HashMap<>();
        byFolder(files.stream()
                        .filter(file -> NAMED_BY_ICEBERG
                                .matcher(file.substring(file.lastIndexOf('/') + 1))
                                .matches())
                        .toList())
                .forEach((folder, named) -> {
                    if (logs.candidatesFor(folder).noneMatch(log -> seen.computeIfAbsent(log, logs::hasIcebergSnapshot))
                            && hasFieldIds(named.getFirst())) {
                        throw refuse(
                                named.getFirst(),
                                "an Iceberg table wrote it and keeps its metadata elsewhere, as with write.data.path."
                                        + " Only that says which rows are live, so import the table's current metadata"
                                        + " file instead.");
                    }
                });
    }

    private boolean hasFieldIds(String file) {
        return context.parquet().fieldsOf(file).stream().allMatch(field -> field.id() != null);
    }

    private static Map<String, List<String>> byFolder(List<String> files) {
        return files.stream()
                .collect(Collectors.groupingBy(
                        file -> file.substring(0, file.lastIndexOf('/') + 1), LinkedHashMap::new, Collectors.toList()));
    }

    private void requireLiveInLogs(List<String> files) {
        TableLogs logs = new TableLogs(context.store(), policy::allows);
        Map<String, List<String>> byFolder = byFolder(files);
        List<ForeignLog> candidates = byFolder.keySet().stream()
                .flatMap(logs::candidatesFor)
                .distinct()
                .toList();
        int parallelism = files.stream().allMatch(Locations::isFileUri) ? PARALLEL_LOOKS_IN_FOLDERS : PARALLEL_LOOKS;
        Set<ForeignLog> found =
                context.scheduler().map(candidates, parallelism, log -> Map.entry(log, logs.exists(log))).stream()
                        .filter(Map.Entry::getValue)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
        if (found.isEmpty()) {
            return;
        }
        Map<ForeignLog, List<String>> byLog = new LinkedHashMap<>();
        byFolder.forEach((folder, named) -> logs.candidatesFor(folder)
                .filter(found::contains)
                .findFirst()
                .ifPresent(log ->
                        byLog.computeIfAbsent(log, _ -> new ArrayList<>()).addAll(named)));
        byLog.forEach(this::requireLive);
    }

    private void requireLive(ForeignLog log, List<String> files) {
        if (log.kind() == ForeignLog.Kind.HUDI || log.kind() == ForeignLog.Kind.ICEBERG) {
            throw refuse(files.getFirst(), log.objection());
        }
        new FileActions(context, policy, log, files).firstNotLive().ifPresent(file -> {
            throw refuse(
                    file,
                    log.folder() + " does not show it as a live file with no deleted rows. Name only such files,"
                            + " or write the table out as plain Parquet first.");
        });
    }

    private static TidemarkException refuse(String file, String why) {
        return ErrorCode.INVALID.error(
                "Cannot import " + file + ": " + why + " To take all the file's rows anyway, use `tidemark write`.");
    }
}
