package io.tidemark.delta;

import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.fs.Path;
import io.delta.kernel.internal.lang.Lazy;
import io.delta.kernel.internal.metrics.ScanMetrics;
import io.delta.kernel.internal.metrics.SnapshotMetrics;
import io.delta.kernel.internal.replay.LogReplay;
import io.delta.kernel.internal.replay.ProtocolMetadataLogReplay;
import io.delta.kernel.internal.snapshot.LogSegment;
import io.delta.kernel.internal.snapshot.SnapshotManager;
import io.delta.kernel.internal.util.FileNames;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.tidemark.store.ObjectInfo;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Delta Kernel on one table. Its own snapshots are not used, since they fail on one column of a type that it lacks. */
record Kernel(TableFolder table, LogListing log, KernelParquet parquet) implements Engine {
    private static final Path ROOT = new Path(KernelFiles.ROOT);

    Kernel(TableFolder table) {
        this(table, new LogListing(table), 0, 1);
    }

    /** It sees one share of the rows in a checkpoint's Parquet files. */
    Kernel(TableFolder table, LogListing log, int share, int shares) {
        this(table, log, new KernelParquet(table, log, share, shares));
    }

    ObjectInfo describe(FileStatus file) {
        return log.describe(KernelFiles.locate(table, file.getPath()));
    }

    /** The checkpoint and the commits that make up a version, or else the latest. */
    LogSegment segment(Optional<Long> version) {
        return new SnapshotManager(ROOT).getLogSegmentForVersion(this, Optional.empty(), List.of(), version);
    }

    /** Empty if there is no checkpoint. */
    Optional<ProtocolMetadataLogReplay.Result> definitionInCheckpoint(LogSegment segment) {
        return segment.getCheckpointVersionOpt().map(version -> {
            FileStatus commit = FileStatus.of(FileNames.deltaFile(segment.getLogPath(), version), 0, 0);
            LogSegment alone = new LogSegment(
                    segment.getLogPath(),
                    version,
                    List.of(),
                    List.of(),
                    segment.getCheckpoints(),
                    commit,
                    Optional.empty(),
                    Optional.of(version));
            return ProtocolMetadataLogReplay.loadProtocolAndMetadata(
                    this, ROOT, alone, new Lazy<>(Optional::empty), new SnapshotMetrics());
        });
    }

    /** Gives the action that added each of a version's files, and whether it is from a Parquet file. */
    void replay(long version, BiConsumer<AddFile, Boolean> each) throws IOException {
        LogReplay replay =
                new LogReplay(this, ROOT, new Lazy<>(() -> segment(Optional.of(version))), new Lazy<>(Optional::empty));
        try (CloseableIterator<FilteredColumnarBatch> batches = replay.getAddFilesAsColumnarBatches(
                this, false, Optional.empty(), new ScanMetrics(), Optional.empty())) {
            batches.forEachRemaining(batch -> {
                boolean fromParquet = KernelParquet.made(batch.getData());
                batch.getRows().forEachRemaining(row -> each.accept(new AddFile(row.getStruct(0)), fromParquet));
            });
        }
    }

    @Override
    public ExpressionHandler getExpressionHandler() {
        return new DefaultExpressionHandler();
    }

    @Override
    public JsonHandler getJsonHandler() {
        return new DefaultJsonHandler(new KernelFiles(table, log)) {
            @Override
            public CloseableIterator<ColumnarBatch> readJsonFiles(
                    CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> hint)
                    throws IOException {
                return super.readJsonFiles(files, schema, hint).map(LoggedPaths::markedIn);
            }
        };
    }

    @Override
    public FileSystemClient getFileSystemClient() {
        return new DefaultFileSystemClient(new KernelFiles(table, log));
    }

    @Override
    public ParquetHandler getParquetHandler() {
        return parquet;
    }
}
