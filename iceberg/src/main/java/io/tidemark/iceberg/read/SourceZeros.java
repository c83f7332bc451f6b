package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.read.FollowedScans.Planned;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Searches the plan of a followed table for {@link DroppedZeros}. Its snapshot may be one that the table does not have. */
record SourceZeros(
        DroppedZeros zeros,
        IcebergSources sources,
        Server server,
        TableState state,
        TableMetadata metadata,
        TableScan scan) {
    /** A source may use a path again. */
    private record Holds(
            TablePaths origin,
            String path,
            long size,
            @Nullable Long sequence,
            @Nullable String mapping,
            Column column) implements CacheKey {}

    FlinkStop checkCopies(List<IndexedSnapshot.Copy> copies) {
        return zeros.checkCopies(
                floatingColumns(),
                copies.stream().map(IndexedSnapshot.Copy::source).toList());
    }

    /** @param narrowed gives the plan's files that may also meet another condition. Iceberg's bounds tell -0.0 from 0. */
    FlinkStop checkFiles(Function<Expression, List<Planned>> narrowed) {
        return zeros.check(floatingColumns(), column -> {
            String name = scan.schema().findColumnName(column.id());
            Function<DataFile, ParquetSource> inspector =
                    sources.inspector(state, metadata, zeros.context().parquet());
            return new DroppedZeros.Search<>(
                    name == null ? List.of() : narrowed.apply(Expressions.equal(name, -0.0)),
                    task -> task.file().recordCount(),
                    task -> mayHoldLiveOne(task, column, inspector));
        });
    }

    private boolean mayHoldLiveOne(Planned task, Column column, Function<DataFile, ParquetSource> inspector) {
        try {
            return holdsOne(task.file(), column, inspector) && (task.deletes().isEmpty() || mayBeLive(task, column));
        } catch (TidemarkException unreadable) {
            if (zeros.isFromFlink(column)) {
                throw unreadable;
            }
            // Spark may be able to read it, and loses nothing by the stop.
            return true;
        }
    }

    private boolean holdsOne(DataFile file, Column column, Function<DataFile, ParquetSource> inspector) {
        Holds key = new Holds(
                state.paths(),
                file.location(),
                file.fileSizeInBytes(),
                file.dataSequenceNumber(),
                metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING),
                column);
        return zeros.context()
                .cache()
                .get(
                        key,
                        () -> new OddValues(zeros.context())
                                .holdsLiveNegativeZero(inspector.apply(file), column, _ -> false),
                        _ -> 0);
    }

    /** Which rows are deleted is known only in the snapshots that the table has. */
    private boolean mayBeLive(Planned task, Column column) {
        long at;
        try {
            at = server.source(state).history().instantOf(scan.snapshot().snapshotId());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXPIRED) {
                throw e;
            }
            return true;
        }
        TableState now = server.table(state.name());
        String location = sources.io(state).locate(task.file().location());
        return !now.id().equals(state.id())
                || now.filesAt(at)
                        .filter(file -> file.source().location().equals(location))
                        .findAny()
                        .map(file -> zeros.isLive(server.reader(now), at, file, column))
                        .orElse(true);
    }

    /** Under their names in the scan, and under today's where those are free. */
    private List<Column> floatingColumns() {
        Map<String, NestedField> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Stream.of(scan.schema(), metadata.schema())
                .flatMap(schema -> schema.columns().stream())
                .forEach(field -> byName.putIfAbsent(field.name(), field));
        return byName.values().stream()
                .filter(field -> SourceFilter.isFloating(field.type()))
                .map(field -> new Column(
                        field.fieldId(),
                        field.name(),
                        field.type().typeId() == TypeID.FLOAT ? Type.Primitive.FLOAT : Type.Primitive.DOUBLE,
                        false))
                .toList();
    }
}
