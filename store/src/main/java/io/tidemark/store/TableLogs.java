package io.tidemark.store;

import io.tidemark.core.DeniedException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds out whether a folder is, or is a part of, a table that keeps replaced or uncommitted files beside the live ones.
 *
 * @param mayLookAt whether a folder lies in a place that imports may read
 */
record TableLogs(ObjectStore store, Predicate<String> mayLookAt) {
    /** Of Delta Lake, Hudi and Spark's streams. */
    private static final List<String> LOGS = List.of("_delta_log/", ".hoodie/", "_spark_metadata/");

    /** Hudi's partitions may have any name, but each holds this file. */
    private static final String HUDI_PARTITION = ".hoodie_partition_metadata";

    /** As Iceberg's writers and our exports name them. */
    private static final Pattern MANIFEST_LIST = Pattern.compile(".*/snap(shot)?-[^/]*\\.avro");

    private static final Pattern MANIFEST = Pattern.compile(".*/[0-9a-f-]{36}-m[0-9]+\\.avro");
    private static final Pattern OF_ICEBERG = Pattern.compile(".*(\\.avro|\\.metadata\\.json)(\\.crc)?");
    private static final int METADATA_FILES_SEEN = 10_000;

    /** Why the listed files of a folder cannot be taken for its rows. */
    Optional<String> objection(String folder, List<ObjectInfo> listed) {
        for (String log : LOGS) {
            if (anyHas(listed, log)) {
                return decidedBy("its " + log);
            }
        }
        if (anyHas(listed, HUDI_PARTITION)) {
            return decidedBy("its table's .hoodie/");
        }
        for (String part = folder; isPartition(part) || part.endsWith("/data/"); part = parentOf(part)) {
            String table = parentOf(part);
            if (!mayLookAt.test(table)) {
                break;
            }
            for (String log : isPartition(part) ? LOGS : List.<String>of()) {
                if (!namesIn(table + log, 1).isEmpty()) {
                    return decidedBy(table + log);
                }
            }
            if (hasIcebergHistory(table + "metadata/")) {
                return Optional.of("it is part of an Iceberg table, whose snapshots decide which of its rows are live."
                        + " Import the current metadata file in " + table + "metadata/ instead.");
            }
        }
        return Optional.empty();
    }

    /** One snapshot with one manifest has neither replaced nor deleted anything, since deletes have manifests of their own. */
    private boolean hasIcebergHistory(String metadata) {
        List<String> names = namesIn(metadata, METADATA_FILES_SEEN);
        return names.stream().filter(MANIFEST_LIST.asMatchPredicate()).count() > 1
                || names.stream().filter(MANIFEST.asMatchPredicate()).count() > 1
                || (names.size() == METADATA_FILES_SEEN && names.stream().allMatch(OF_ICEBERG.asMatchPredicate()));
    }

    /** None in a folder with links, which no such table has, or in one that these credentials may not list. */
    private List<String> namesIn(String folder, int limit) {
        try {
            return store.list(folder, limit).stream().map(ObjectInfo::location).toList();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.INVALID && !(e instanceof DeniedException)) {
                throw e;
            }
            return List.of();
        }
    }

    private static boolean anyHas(List<ObjectInfo> listed, String name) {
        return listed.stream().anyMatch(file -> file.location().contains("/" + name));
    }

    private static Optional<String> decidedBy(String log) {
        return Optional.of(log + " decides which of its rows are live. Write the table out as plain Parquet first.");
    }

    private static boolean isPartition(String folder) {
        return folder.indexOf('=', parentOf(folder).length()) >= 0;
    }

    private static String parentOf(String folder) {
        return folder.substring(0, folder.lastIndexOf('/', folder.length() - 2) + 1);
    }
}
