package io.tidemark.iceberg.transfer;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.iceberg.metadata.PositionDeletes;
import io.tidemark.iceberg.metadata.StoreFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A data file of an Iceberg table's current snapshot, with all the deletes that apply to it. */
record LiveFile(org.apache.iceberg.DataFile data, RoaringBitmap deleted) {
    private static final int FILES_BETWEEN_CHECKS = 4096;
    private static final int NEWEST_FORMAT_VERSION = 3;

    /** A Puffin file holds many deletion vectors. */
    private record DeleteKey(String path, @Nullable Long offset) {
        static DeleteKey of(DeleteFile file) {
            return new DeleteKey(file.location(), file.contentOffset());
        }
    }

    /** Oldest first, with statistics only of the columns whose values partitions hold. */
    static List<LiveFile> of(TableMetadata metadata, StoreFileIO io, ParquetFiles parquet, Scheduler scheduler) {
        return of(metadata, io, parquet, scheduler, _ -> {});
    }

    /** @param requireRoom is told now and then which files have been found, and may stop the search by throwing */
    static List<LiveFile> of(
            TableMetadata metadata,
            StoreFileIO io,
            ParquetFiles parquet,
            Scheduler scheduler,
            Consumer<List<String>> requireRoom) {
        requireScanIsWhole(metadata, io);
        List<FileScanTask> tasks = new ArrayList<>();
        List<String> locations = new ArrayList<>();
        TableScan scan = new BaseTable(new StaticTableOperations(metadata, io, null), "source").newScan();
        List<String> inPartitions = metadata.specs().stream()
                .flatMap(spec -> spec.identitySourceIds().stream())
                .map(metadata.schema()::findColumnName)
                .filter(Objects::nonNull)
                .toList();
        try (CloseableIterable<FileScanTask> plan =
                (inPartitions.isEmpty() ? scan : scan.includeColumnStats(inPartitions)).planFiles()) {
            for (FileScanTask task : plan) {
                tasks.add(task);
                locations.add(task.file().location());
                if (tasks.size() % FILES_BETWEEN_CHECKS == 0) {
                    requireRoom.accept(locations);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<DeleteKey, DeleteFile> deletes = new HashMap<>();
        tasks.forEach(task -> task.deletes().forEach(file -> deletes.put(DeleteKey.of(file), file)));
        Map<DeleteKey, Map<String, RoaringBitmap>> positions = scheduler
                .map(
                        List.copyOf(deletes.values()),
                        Importer.PARALLEL_READS,
                        file -> Map.entry(DeleteKey.of(file), PositionDeletes.read(file, io, parquet)))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return tasks.stream()
                .sorted(Comparator.comparing((FileScanTask task) ->
                                Objects.requireNonNullElse(task.file().dataSequenceNumber(), 0L))
                        .thenComparing(task -> task.file().location()))
                .map(task -> new LiveFile(
                        task.file(),
                        RoaringBitmap.or(task.deletes().stream()
                                .map(file -> positions
                                        .getOrDefault(DeleteKey.of(file), Map.of())
                                        .get(task.file().location()))
                                .filter(Objects::nonNull)
                                .iterator())))
                .toList();
    }

    /** Iceberg's scan passes over what it does not know of a draft format, and over a manifest that is listed as empty. */
    static void requireScanIsWhole(TableMetadata metadata, FileIO io) {
        if (metadata.formatVersion() > NEWEST_FORMAT_VERSION) {
            throw ErrorCode.INVALID.error("Cannot import " + metadata.location() + ": it has Iceberg's format version "
                    + metadata.formatVersion() + ", and only versions 1 to " + NEWEST_FORMAT_VERSION + " can be read");
        }
        if (metadata.currentSnapshot() == null) {
            return;
        }
        for (ManifestFile manifest : metadata.currentSnapshot().allManifests(io)) {
            if (!manifest.hasAddedFiles() && !manifest.hasExistingFiles() && hasLiveEntry(manifest, metadata, io)) {
                throw ErrorCode.INVALID.error(
                        "Cannot import " + metadata.location() + ": its manifest " + manifest.path()
                                + " has files but is listed as having none, so engines disagree on its rows. Use `tidemark follow`, which goes by the entries.");
            }
        }
    }

    private static boolean hasLiveEntry(ManifestFile manifest, TableMetadata metadata, FileIO io) {
        try (ManifestReader<?> entries = manifest.content() == ManifestContent.DATA
                ? ManifestFiles.read(manifest, io, metadata.specsById())
                : ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
            return entries.iterator().hasNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
