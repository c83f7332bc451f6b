package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.FileCopies;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.PositionDeletes;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.iceberg.read.FollowedScans.Planned;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Changes those tasks of a followed table's plan from which their reader would get wrong rows, or refuses the plan. */
record SourceTasks(Planning planning, Server server, StoreFileIO io, TableState state, TableMetadata metadata) {
    private static final int PARALLEL_TASKS = 16;
    private static final long BYTES_PER_PATH = 300;

    private record Named(
            TablePaths origin,
            String path,
            long size,
            @Nullable Long sequence) implements CacheKey {}

    /** @param boundAsNow the table reads its files as the source's clients do */
    List<Planned> withCopiesOf(
            Set<String> paths, List<Planned> tasks, PlanRequest request, Predicate<TableState> boundAsNow) {
        List<String> planned = tasks.stream()
                .map(task -> task.file().location())
                .filter(paths::contains)
                .toList();
        if (planned.isEmpty()) {
            return tasks;
        }
        long snapshotId = request.json().path("snapshot-id").asLong();
        long at = server.source(state).history().instantOf(snapshotId);
        TableReader reader = server.reader(state);
        TableState now = reader.source().fresh();
        Set<String> locations = planned.stream().map(io::locate).collect(Collectors.toSet());
        var files = Substitutes.ifAffordable(now.filesAt(at, FileQuery.locatedAt(locations)));
        if (files.size() != planned.size()
                || locations.size() != planned.size()
                || !readsOurFiles()
                || !boundAsNow.test(now)
                || NeededColumns.of(
                                request.json(),
                                request.expression(),
                                IndexedSnapshot.schemasSince(metadata, snapshotId),
                                now.schema())
                        .isEmpty()) {
            throw misled(planned.getFirst());
        }
        Map<Long, RoaringBitmap> dead = reader.deadPositions(files, at);
        FileCopies copier = new FileCopies(planning.context(), reader.source(), now);
        Map<String, FileCopies.Copy> copies = new HashMap<>();
        planning.context()
                .scheduler()
                .map(
                        files,
                        PARALLEL_TASKS,
                        file -> Map.entry(
                                file.source().location(),
                                copier.of(file, dead.getOrDefault(file.id(), new RoaringBitmap()))))
                .forEach(copy -> copies.put(copy.getKey(), copy.getValue()));
        return tasks.stream()
                .map(task -> paths.contains(task.file().location())
                        ? inPlaceOf(
                                task.file(),
                                Objects.requireNonNull(
                                        copies.get(io.locate(task.file().location()))))
                        : task)
                .toList();
    }

    private Planned inPlaceOf(DataFile file, FileCopies.Copy copy) {
        return new Planned(
                DataFiles.builder(metadata.spec(file.specId()))
                        .withPath(IcebergPaths.of(planning.context().store(), copy.location()))
                        .withFormat(FileFormat.PARQUET)
                        .withPartition(file.partition())
                        .withFileSizeInBytes(copy.size())
                        .withRecordCount(copy.rows())
                        .build(),
                List.of(),
                true);
    }

    List<Planned> forPython(List<Planned> tasks, SourceStatistics statistics) {
        if (!planning.dialect().mayBePython()
                || (!statistics.mayMisleadArrow()
                        && tasks.stream().allMatch(task -> task.deletes().isEmpty()))) {
            return tasks;
        }
        return planning.context().scheduler().map(tasks, PARALLEL_TASKS, task -> {
            List<DeleteFile> deletes = task.deletes().stream()
                    .filter(each -> mayName(each, task.file()))
                    .toList();
            boolean misled = deletes.isEmpty() && !task.copied() && statistics.misleadArrow(task.file());
            return new Planned(
                    task.file(),
                    misled ? List.of(againstStatistics(task.file(), statistics.rowsOf(task.file()))) : deletes,
                    task.copied());
        });
    }

    /** Polars applies the positions to the task's file, whichever path they are listed under. */
    private boolean mayName(DeleteFile deletes, DataFile file) {
        if (deletes.content() != FileContent.POSITION_DELETES || deletes.format() != FileFormat.PARQUET) {
            return true;
        }
        if (ContentFileUtil.referencedDataFileLocation(deletes) instanceof String only) {
            return only.equals(file.location());
        }
        Storage context = planning.context();
        return context.cache()
                .get(
                        new Named(
                                state.paths(),
                                deletes.location(),
                                deletes.fileSizeInBytes(),
                                deletes.dataSequenceNumber()),
                        () -> PositionDeletes.pathsIn(
                                context.parquet(),
                                context.parquet()
                                        .inspectUnchecked(io.locate(deletes.location()), _ -> Binding.BY_NAME)),
                        paths -> BYTES_PER_PATH * paths.size())
                .contains(file.location());
    }

    /** As {@link PythonGuards#againstStatistics}. */
    private DeleteFile againstStatistics(DataFile file, int rows) {
        if (!readsOurFiles()) {
            throw misled(file.location());
        }
        Storage context = planning.context();
        IcebergView bare = new IcebergView(new Schema(List.of(), List.of()), Map.of());
        DeleteFile stored = new MetadataFolder(
                        context.store(),
                        context.cache(),
                        state.paths().iceberg(context.scheduler().nowMillis()),
                        bare)
                .checkingDeletes(
                        TimeUnit.NANOSECONDS.toMinutes(context.scheduler().nanoTime()))
                .sharedDeletes(
                        bare.dataFile(file.location(), 0, 0, Map.of()),
                        Map.of(file.location(), RoaringBitmap.bitmapOf(rows)));
        return FileMetadata.deleteFileBuilder(metadata.spec(file.specId()))
                .ofPositionDeletes()
                .withPath(stored.location())
                .withFormat(FileFormat.PARQUET)
                .withPartition(file.partition())
                .withFileSizeInBytes(stored.fileSizeInBytes())
                .withRecordCount(1)
                .build();
    }

    private boolean readsOurFiles() {
        return planning.rowFiles() != null && IndexedSnapshot.reachesOurFiles(planning.context(), state, metadata);
    }

    private static TidemarkException misled(String path) {
        return ErrorCode.INVALID.error(
                "Cannot plan that filter: the statistics of " + path
                        + " would make the client miss rows. Filter after the scan, use a lookup, or rewrite the file in its source.");
    }
}
