package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TrueBounds;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.follow.DeleteScopes;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.iceberg.read.FollowedScans.Planned;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Plans a scan of a source with Iceberg's evaluators but not its planner, which decodes each manifest anew and passes over
 * whatever a writer has counted as empty.
 */
record SourceManifests(Storage context, TableState follower, TableMetadata metadata, StoreFileIO io, TableScan scan) {
    private static final int PARALLEL_READS = 16;
    private static final int PARALLEL_FOOTERS = 256;
    private static final int BYTES_PER_FILE = 800;
    private static final int BYTES_PER_COLUMN = 300;
    private static final int SHARE_OF_CACHE = 4;
    private static final List<String> CLAIMS = List.of("content", "file_path", "record_count", "file_size_in_bytes");

    /**
     * A manifest's entries inherit from the list that names it, and take their types from the schema. It should never change,
     * but a comparison with the source takes it as it is by then.
     */
    private record Key(
            TablePaths origin,
            long comparedAt,
            String path,
            long sequenceNumber,
            @Nullable Long firstRowId,
            int schemaId)
            implements CacheKey {}

    private record DoubtKey(TablePaths origin, long comparedAt, String path, boolean listedAsEmpty)
            implements CacheKey {}

    private record WriterKey(TablePaths origin, long comparedAt, String path, int schemaId) implements CacheKey {}

    /** Far too many if a manifest does not say. */
    static long filesOf(Snapshot snapshot, FileIO io) {
        return snapshot.dataManifests(io).stream()
                .mapToLong(manifest -> known(manifest.addedFilesCount()) + known(manifest.existingFilesCount()))
                .sum();
    }

    /** Whether its files fit, and none has deletes, which Iceberg's planner narrows by their bounds. */
    boolean fitTheCache() {
        return scan.snapshot().deleteManifests(io).isEmpty()
                && filesOf(scan.snapshot(), io) <= context.cache().budgetBytes() / SHARE_OF_CACHE / bytesPerFile();
    }

    /** For a scan in the current schema. It makes up for the extra hop by which the table's metadata reaches a client. */
    Stream<Planned> planFromCache() {
        return eachOf(scan.snapshot().dataManifests(io), this::cached)
                .filter(mayMatch())
                .map(file -> new Planned(withSize(file.copyWithoutStats()), List.of(), false));
    }

    /**
     * The files whose writer is known to give false bounds, whatever theirs say. Only its footer names a file's writer, so this
     * relies on what the table has noted when it took the file in.
     *
     * @param careless reads the footer of a file that the table does not know
     */
    Stream<DataFile> ofCarelessWriters(Predicate<DataFile> careless) {
        List<ManifestFile> manifests = relevant(scan.snapshot().dataManifests(io));
        int atOnce = context.store().distance().near()
                ? PARALLEL_READS
                : PARALLEL_FOOTERS / Math.clamp(manifests.size(), 1, PARALLEL_READS);
        return eachOf(
                manifests,
                manifest -> context.cache()
                        .get(
                                new WriterKey(
                                        follower.paths(), comparedAt(), manifest.path(), metadata.currentSchemaId()),
                                () -> carelessIn(manifest, careless, atOnce),
                                files -> (long) BYTES_PER_FILE * files.size()));
    }

    private List<DataFile> carelessIn(ManifestFile manifest, Predicate<DataFile> careless, int atOnce) {
        try (ManifestReader<DataFile> entries = dataIn(manifest)) {
            List<DataFile> files = StreamSupport.stream(entries.spliterator(), false)
                    .map(DataFile::copyWithoutStats)
                    .toList();
            Function<DataFile, Optional<ParquetSource>> followed = asFollowed(files);
            List<DataFile> unknown = files.stream()
                    .filter(file -> followed.apply(file)
                            .filter(known -> TrueBounds.areKnown(known.binding()))
                            .isEmpty())
                    .toList();
            return context
                    .scheduler()
                    .map(
                            unknown,
                            atOnce,
                            file -> Optional.of(file)
                                    .filter(_ -> followed.apply(file)
                                            .flatMap(this::isCareless)
                                            .orElseGet(() -> careless.test(file))))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A source may use a path again, so one that the table has had with two contents counts as unknown. */
    private Function<DataFile, Optional<ParquetSource>> asFollowed(List<DataFile> files) {
        Set<String> locations = files.stream().map(this::locationOf).collect(Collectors.toSet());
        Map<String, List<ParquetSource>> lives = follower.retainedFiles(FileQuery.locatedAt(locations))
                .map(file -> file.source())
                .collect(Collectors.groupingBy(ParquetSource::location));
        return file -> Optional.ofNullable(lives.get(locationOf(file)))
                .filter(all -> all.stream()
                        .allMatch(life -> life.size() == file.fileSizeInBytes()
                                && life.footerChecksum() == all.getFirst().footerChecksum()))
                .map(List::getLast);
    }

    /** A path that may not be read fails only the plans that need its file. */
    private String locationOf(DataFile file) {
        try {
            return io.locate(file.location());
        } catch (TidemarkException forbidden) {
            return file.location();
        }
    }

    /** It takes one request, since the table knows where the footer is. Empty if the file is no longer as it was. */
    private Optional<Boolean> isCareless(ParquetSource followed) {
        try {
            return Optional.of(context.parquet().mayHaveFalseBounds(followed));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Reads each manifest once. */
    boolean wouldMisleadIceberg() {
        return context.scheduler()
                .map(relevant(scan.snapshot().allManifests(io)), PARALLEL_READS, this::hidesRows)
                .contains(true);
    }

    /** It keeps every delete file that may apply, so it is only for what would mislead Iceberg. */
    Stream<Planned> plan(boolean withStats) {
        DeleteScopes scopes = new DeleteScopes(
                scan.table().specs(),
                eachOf(scan.snapshot().deleteManifests(io), manifest -> kept(deletesIn(manifest), _ -> true))
                        .toList());
        return eachOf(scan.snapshot().dataManifests(io), manifest -> kept(dataIn(manifest), mayMatch()))
                .map(file -> new Planned(withSize(file.copy(withStats)), toSend(scopes.of(file)), false));
    }

    /** A few manifests at a time, so that a plan which stops early holds little. */
    private <F> Stream<F> eachOf(List<ManifestFile> listed, Function<ManifestFile, List<F>> read) {
        return Groups.ofSize(relevant(listed), PARALLEL_READS).stream()
                .flatMap(some -> context.scheduler().map(some, PARALLEL_READS, read::apply).stream())
                .flatMap(List::stream);
    }

    /** A vector has all of its file's deleted positions, and readers take no others beside it. */
    private static List<DeleteFile> toSend(List<DeleteFile> applying) {
        return applying.stream().noneMatch(ContentFileUtil::isDV)
                ? applying
                : applying.stream()
                        .filter(file -> ContentFileUtil.isDV(file) || file.content() == FileContent.EQUALITY_DELETES)
                        .toList();
    }

    /** A client fails on any other wrong size, but reads no rows of a file that has none. */
    private DataFile withSize(DataFile file) {
        return file.fileSizeInBytes() <= 0
                        && context.store().stat(io.locate(file.location())).orElse(null) instanceof ObjectInfo found
                ? DataFiles.builder(scan.table().specs().get(file.specId()))
                        .copy(file)
                        .withFileSizeInBytes(found.size())
                        .build()
                : file;
    }

    private boolean hidesRows(ManifestFile manifest) {
        boolean listedAsEmpty = !manifest.hasAddedFiles() && !manifest.hasExistingFiles();
        return context.cache()
                .get(
                        new DoubtKey(follower.paths(), comparedAt(), manifest.path(), listedAsEmpty),
                        () -> manifest.content() == ManifestContent.DATA
                                ? hidesRows(dataIn(manifest), listedAsEmpty)
                                : hidesRows(deletesIn(manifest), listedAsEmpty),
                        _ -> BYTES_PER_FILE);
    }

    private <F extends ContentFile<F>> boolean hidesRows(ManifestReader<F> entries, boolean listedAsEmpty) {
        return !kept(
                        entries.select(CLAIMS),
                        file -> listedAsEmpty
                                || file.fileSizeInBytes() <= 0
                                || (file.content() != FileContent.DATA && Objects.equals(file.dataSequenceNumber(), 0L))
                                || (file.recordCount() == 0 && !isEmpty(file)))
                .isEmpty();
    }

    private boolean isEmpty(ContentFile<?> file) {
        try {
            return context.parquet()
                            .inspectUnchecked(io.locate(file.location()), _ -> new Binding(true, Map.of()))
                            .rows()
                    == 0;
        } catch (TidemarkException unreadable) {
            return false;
        }
    }

    /** Like Iceberg's planner, it takes a manifest once however often it is listed. */
    private List<ManifestFile> relevant(List<ManifestFile> listed) {
        Map<Integer, ManifestEvaluator> bySpec = new HashMap<>();
        return listed.stream()
                .distinct()
                .filter(manifest -> bySpec.computeIfAbsent(
                                manifest.partitionSpecId(),
                                id -> ManifestEvaluator.forRowFilter(scan.filter(), specOf(id), scan.isCaseSensitive()))
                        .eval(manifest))
                .toList();
    }

    /** For one thread. */
    private Predicate<DataFile> mayMatch() {
        Map<Integer, Predicate<DataFile>> bySpec = new HashMap<>();
        return file -> bySpec.computeIfAbsent(file.specId(), id -> mayMatch(specOf(id)))
                .test(file);
    }

    private Predicate<DataFile> mayMatch(PartitionSpec spec) {
        boolean caseSensitive = scan.isCaseSensitive();
        Evaluator partitions = new Evaluator(
                spec.partitionType(), Projections.inclusive(spec, caseSensitive).project(scan.filter()), caseSensitive);
        InclusiveMetricsEvaluator bounds = new InclusiveMetricsEvaluator(spec.schema(), scan.filter(), caseSensitive);
        // A writer's count of no rows may be wrong, and the evaluator would believe it.
        return file -> partitions.eval(file.partition()) && (file.recordCount() == 0 || bounds.eval(file));
    }

    /** Under the names that the filter uses. */
    private PartitionSpec specOf(int id) {
        PartitionSpec spec = Objects.requireNonNull(scan.table().specs().get(id));
        return spec.schema().schemaId() == scan.schema().schemaId()
                ? spec
                : spec.toUnbound().bind(scan.schema(), true);
    }

    private List<DataFile> cached(ManifestFile manifest) {
        Key key = new Key(
                follower.paths(),
                comparedAt(),
                manifest.path(),
                manifest.sequenceNumber(),
                manifest.firstRowId(),
                metadata.currentSchemaId());
        return context.cache()
                .get(key, () -> kept(dataIn(manifest), _ -> true), files -> files.size() * bytesPerFile());
    }

    private ManifestReader<DataFile> dataIn(ManifestFile manifest) {
        return ManifestFiles.read(manifest, io, scan.table().specs());
    }

    private ManifestReader<DeleteFile> deletesIn(ManifestFile manifest) {
        return ManifestFiles.readDeleteManifest(manifest, io, scan.table().specs());
    }

    private static <F extends ContentFile<F>> List<F> kept(ManifestReader<F> reader, Predicate<F> wanted) {
        try (reader) {
            return StreamSupport.stream(reader.spliterator(), false)
                    .filter(wanted)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long comparedAt() {
        return Objects.requireNonNull(follower.following()).comparedAt();
    }

    private long bytesPerFile() {
        return BYTES_PER_FILE + (long) BYTES_PER_COLUMN * metadata.lastColumnId();
    }

    private static long known(@Nullable Integer count) {
        return Objects.requireNonNullElse(count, Integer.MAX_VALUE);
    }
}
