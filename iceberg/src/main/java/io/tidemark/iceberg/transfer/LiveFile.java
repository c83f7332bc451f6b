package io.tidemark.iceberg.transfer;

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
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A data file of an Iceberg table's current snapshot, with all the deletes that apply to it. */
record LiveFile(org.apache.iceberg.DataFile data, RoaringBitmap deleted) {
    private static final int FILES_BETWEEN_CHECKS = 4096;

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

    /** @param requireRoom is told now and then how many files have been found, and may stop the search by throwing */
    static List<LiveFile> of(
            TableMetadata metadata,
            StoreFileIO io,
            ParquetFiles parquet,
            Scheduler scheduler,
            LongConsumer requireRoom) {
        List<FileScanTask> tasks = new ArrayList<>();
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
                if (tasks.size() % FILES_BETWEEN_CHECKS == 0) {
                    requireRoom.accept(tasks.size());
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
}
