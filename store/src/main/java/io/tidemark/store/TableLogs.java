package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ForeignLog.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out whether a folder is, or is a part of, a table that keeps replaced or uncommitted files beside the live ones.
 *
 * @param mayLookAt whether a folder lies in a place that imports may read
 */
public record TableLogs(ObjectStore store, Predicate<String> mayLookAt) {
    private static final List<Kind> KNOWN_BY_NAME = List.of(Kind.DELTA, Kind.HUDI, Kind.SPARK_STREAM);

    /** Delta Lake can spread its files over such folders in place of partitions. */
    private static final Pattern RANDOM_PREFIX = Pattern.compile(".*/[0-9A-Za-z]{2}/");

    /** Hudi's partitions may have any name, but each holds this file. */
    private static final String HUDI_PARTITION = ".hoodie_partition_metadata";

    /** As Iceberg's writers and our exports name them. */
    private static final Pattern MANIFEST_LIST = Pattern.compile(".*/snap(shot)?-[^/]*\\.avro");

    private static final Pattern MANIFEST = Pattern.compile(".*/[0-9a-f-]{36}-m[0-9]+\\.avro");
    private static final Pattern OF_ICEBERG = Pattern.compile(".*(\\.avro|\\.metadata\\.json)(\\.crc)?");
    private static final int METADATA_FILES_SEEN = 10_000;

    /** Why the listed files of a folder cannot be taken for its rows. */
    Optional<String> objection(String folder, List<ObjectInfo> listed) {
        for (Kind kind : KNOWN_BY_NAME) {
            if (anyHas(listed, kind.folder)) {
                return Optional.of(ForeignLog.decidedBy("its " + kind.folder));
            }
        }
        return (anyHas(listed, HUDI_PARTITION)
                        ? Optional.of(new ForeignLog(Kind.HUDI, folder))
                        : candidatesAbove(folder).filter(this::exists).findFirst())
                .map(ForeignLog::objection);
    }

    /** The logs that would decide about the files directly in a folder, nearest first. It makes no request. */
    public Stream<ForeignLog> candidatesFor(String folder) {
        return Stream.concat(
                mayLookAt.test(folder) ? KNOWN_BY_NAME.stream().map(kind -> new ForeignLog(kind, folder)) : Stream.of(),
                candidatesAbove(folder));
    }

    public boolean exists(ForeignLog log) {
        return switch (log.kind()) {
            case ICEBERG -> hasIcebergHistory(log.folder());
            case HUDI ->
                !namesIn(log.folder(), 1).isEmpty()
                        || unlessHidden(
                                () -> store.stat(log.table() + HUDI_PARTITION).isPresent(), false);
            case DELTA, SPARK_STREAM -> !namesIn(log.folder(), 1).isEmpty();
        };
    }

    /** Whether it is the metadata folder of an Iceberg table that has a snapshot. */
    public boolean hasIcebergSnapshot(ForeignLog log) {
        return log.kind() == Kind.ICEBERG
                && namesIn(log.folder(), METADATA_FILES_SEEN).stream().anyMatch(MANIFEST_LIST.asMatchPredicate());
    }

    private Stream<ForeignLog> candidatesAbove(String folder) {
        Stream.Builder<ForeignLog> logs = Stream.builder();
        if (RANDOM_PREFIX.matcher(folder).matches() && mayLookAt.test(parentOf(folder))) {
            logs.add(new ForeignLog(Kind.DELTA, parentOf(folder)));
        }
        for (String part = folder; isPartition(part) || part.endsWith("/data/"); part = parentOf(part)) {
            String table = parentOf(part);
            if (!mayLookAt.test(table)) {
                break;
            }
            if (isPartition(part)) {
                KNOWN_BY_NAME.forEach(kind -> logs.add(new ForeignLog(kind, table)));
            }
            logs.add(new ForeignLog(Kind.ICEBERG, table));
        }
        // Iceberg's layouts for object stores put hashed folders, in several shapes, beneath data/.
        for (int at = folder.lastIndexOf("/data/"); at >= 0; at = folder.lastIndexOf("/data/", at - 1)) {
            String table = folder.substring(0, at + 1);
            if (mayLookAt.test(table)) {
                logs.add(new ForeignLog(Kind.ICEBERG, table));
            }
        }
        return logs.build().distinct();
    }

    /** One snapshot with one manifest has neither replaced nor deleted anything, since deletes have manifests of their own. */
    private boolean hasIcebergHistory(String metadata) {
        List<String> names = namesIn(metadata, METADATA_FILES_SEEN);
        return names.stream().filter(MANIFEST_LIST.asMatchPredicate()).count() > 1
                || names.stream().filter(MANIFEST.asMatchPredicate()).count() > 1
                || (names.size() == METADATA_FILES_SEEN && names.stream().allMatch(OF_ICEBERG.asMatchPredicate()));
    }

    private List<String> namesIn(String folder, int limit) {
        return unlessHidden(
                () -> store.list(folder, limit).stream()
                        .map(ObjectInfo::location)
                        .toList(),
                List.of());
    }

    /** Nothing is found in a folder with links, which no such table has, or in one that these credentials may not list. */
    private static <T> T unlessHidden(Supplier<T> look, T nothing) {
        try {
            return look.get();
        } catch (TidemarkException e) {

            if (e.code() != ErrorCode.INVALID && !StoreFault.is(StoreFault.Kind.DENIED, e)) {
                throw e;
            }
            return nothing;
        }
    }

    private static boolean anyHas(List<ObjectInfo> listed, String name) {
        return listed.stream().anyMatch(file -> file.location().contains("/" + name));
    }

    private static boolean isPartition(String folder) {
        return folder.indexOf('=', parentOf(folder).length()) >= 0;
    }

    private static String parentOf(String folder) {
        return folder.substring(0, folder.lastIndexOf('/', folder.length() - 2) + 1);
    }
}
