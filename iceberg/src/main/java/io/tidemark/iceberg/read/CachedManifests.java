package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.TablePaths;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Prunes a source's files with Iceberg's evaluators, but decodes each manifest only once. That makes up for the extra hop by
 * which a followed table's metadata reaches a client.
 */
record CachedManifests(NodeContext context, TablePaths follower, TableMetadata metadata, FileIO io) {
    private static final int PARALLEL_READS = 16;
    private static final int BYTES_PER_FILE = 800;
    private static final int BYTES_PER_COLUMN = 300;
    private static final int SHARE_OF_CACHE = 4;

    /** A manifest never changes, but its entries inherit from the list that names it, and take their types from the schema. */
    private record Key(
            TablePaths origin,
            String path,
            long sequenceNumber,
            @Nullable Long firstRowId,
            int schemaId) implements CacheKey {}

    /** Whether its files fit, and none has deletes, which only Iceberg's own planner can match to them. */
    boolean canPlan(Snapshot snapshot) {
        return snapshot.deleteManifests(io).isEmpty()
                && filesOf(snapshot, io) <= context.cache().budgetBytes() / SHARE_OF_CACHE / bytesPerFile();
    }

    /** Far too many if a manifest does not say. */
    static long filesOf(Snapshot snapshot, FileIO io) {
        return snapshot.dataManifests(io).stream()
                .mapToLong(manifest -> known(manifest.addedFilesCount()) + known(manifest.existingFilesCount()))
                .sum();
    }

    /** Without their statistics. The filter is in the names of the current schema. */
    Stream<DataFile> filesFor(Snapshot snapshot, Expression filter, boolean caseSensitive) {
        Map<PartitionSpec, ManifestEvaluator> ofManifests = new HashMap<>();
        Map<PartitionSpec, Predicate<DataFile>> ofFiles = new HashMap<>();
        List<ManifestFile> manifests = snapshot.dataManifests(io).stream()
                .filter(manifest -> ofManifests
                        .computeIfAbsent(
                                metadata.spec(manifest.partitionSpecId()),
                                spec -> ManifestEvaluator.forRowFilter(filter, spec, caseSensitive))
                        .eval(manifest))
                .toList();
        return context.scheduler().map(manifests, PARALLEL_READS, this::liveFiles).stream()
                .flatMap(List::stream)
                .filter(file -> ofFiles.computeIfAbsent(
                                metadata.spec(file.specId()), spec -> mayMatch(spec, filter, caseSensitive))
                        .test(file))
                .map(DataFile::copyWithoutStats);
    }

    private Predicate<DataFile> mayMatch(PartitionSpec spec, Expression filter, boolean caseSensitive) {
        Evaluator partitions = new Evaluator(
                spec.partitionType(), Projections.inclusive(spec, caseSensitive).project(filter), caseSensitive);
        InclusiveMetricsEvaluator bounds = new InclusiveMetricsEvaluator(metadata.schema(), filter, caseSensitive);
        // A writer's count of no rows may be wrong, and the evaluator would believe it.
        return file -> partitions.eval(file.partition()) && (file.recordCount() == 0 || bounds.eval(file));
    }

    private List<DataFile> liveFiles(ManifestFile manifest) {
        Key key = new Key(
                follower,
                manifest.path(),
                manifest.sequenceNumber(),
                manifest.firstRowId(),
                metadata.currentSchemaId());
        return context.cache().get(key, () -> read(manifest), files -> files.size() * bytesPerFile());
    }

    private List<DataFile> read(ManifestFile manifest) {
        List<DataFile> files = new ArrayList<>();
        try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, metadata.specsById())) {
            reader.forEach(files::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }

    private long bytesPerFile() {
        return BYTES_PER_FILE + (long) BYTES_PER_COLUMN * metadata.lastColumnId();
    }

    private static long known(@Nullable Integer count) {
        return Objects.requireNonNullElse(count, Integer.MAX_VALUE);
    }
}
