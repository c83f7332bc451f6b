package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Reads a stored manifest list and its manifests before a client is sent there, since the client would take what is left
 * of a damaged one for the whole.
 *
 * @param current that snapshot's are read at each load. A load can list thousands of others, which are read once a minute.
 */
record ListCheck(Storage context, TablePaths table, MetadataFolder folder, boolean current) {
    private static final int PARALLEL_READS = 16;

    private record Passed(TablePaths origin, String path, long minute) implements CacheKey {}

    boolean passes(String list) {
        return unlessJustPassed(
                list,
                () -> folder.readIntact(list)
                        .map(Manifest::decodeList)
                        .filter(this::areIntact)
                        .isPresent());
    }

    private boolean areIntact(Map<String, Long> lengths) {
        List<Map.Entry<String, Long>> stored = lengths.entrySet().stream()
                .filter(manifest -> MetadataFolder.isStoredManifest(manifest.getKey()))
                .toList();
        return !context.scheduler()
                .map(stored, PARALLEL_READS, manifest -> isIntact(manifest.getKey(), manifest.getValue()))
                .contains(false);
    }

    private boolean isIntact(String manifest, long listedLength) {
        return unlessJustPassed(
                manifest + " " + listedLength,
                () -> folder.readIntact(manifest)
                        .filter(bytes -> bytes.length == listedLength)
                        .isPresent());
    }

    private boolean unlessJustPassed(String subject, BooleanSupplier check) {
        Passed key = new Passed(
                table,
                subject,
                TimeUnit.NANOSECONDS.toMinutes(context.scheduler().nanoTime()));
        if (!current && context.cache().ifPresent(key) != null) {
            return true;
        }
        boolean passed = check.getAsBoolean();
        if (passed) {
            context.cache().put(key, true, subject.length());
        }
        return passed;
    }
}
