package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.store.ForeignLog;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.TableLogs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps an import from taking a named file that the table around it does not have, or has with deleted rows. */
public record LoggedFiles(NodeContext context, ImportPolicy policy) {
    private static final int PARALLEL_LOOKS = 128;
    private static final int PARALLEL_LOOKS_IN_FOLDERS = 8;

    /** Takes checked locations. */
    public void requireLive(List<String> files) {
        TableLogs logs = new TableLogs(context.store(), policy::allows);
        Map<String, List<String>> byFolder = files.stream()
                .collect(Collectors.groupingBy(
                        file -> file.substring(0, file.lastIndexOf('/') + 1), LinkedHashMap::new, Collectors.toList()));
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
