package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Plan;
import io.tidemark.engine.plan.Planner;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.follow.SourceColumns;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.store.Locations;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types.NestedField;

/** What the indexes of a followed table say of one filter at one of the source's snapshots. */
final class IndexedSnapshot {
    /**
     * @param names the schema in which {@code certain} is meant
     * @param theirs each schema that the client may be using
     * @param certain the part of the filter that has only one meaning
     */
    record Query(
            JsonNode request,
            long snapshotId,
            org.apache.iceberg.Schema names,
            List<org.apache.iceberg.Schema> theirs,
            Expression filter,
            Expression certain) {}

    /** A file of matching rows, as a plan names it and as it is read here. */
    record Copy(DataFile file, ParquetSource source) {}

    /** For more, a search of each manifest's summary would take longer than to read them. */
    private static final int MOST_FILES_TO_SEEK = 10_000;

    /** Beyond that a filter with uncounted matches is a scan, which goes by the source's bounds as any scan of it does. */
    private static final int MOST_FILES_TO_CONFIRM = 256;

    private final Planning planning;
    private final IcebergSources sources;
    private final TableState state;
    private final Query query;
    private final long at;

    /** How many entries the snapshot has of each location, or with {@link #knowsAll} of those that may match. */
    private Map<String, Integer> mirrored = Map.of();

    /** The snapshot has each file that may match under its very location. */
    private boolean knowsAll;

    private final Map<String, String> locationsByPath = new HashMap<>();
    private Plan plan;
    private Set<String> locations;

    private IndexedSnapshot(
            Planning planning, IcebergSources sources, TableState state, long at, Query query, Plan plan) {
        this.planning = planning;
        this.sources = sources;
        this.state = state;
        this.query = query;
        this.at = at;
        this.plan = plan;
        this.locations = locationsOf(plan.candidates().stream());
    }

    /** With no index for the filter, or no instant for the snapshot, it is empty and the plan is the source's own. */
    static Optional<IndexedSnapshot> of(
            Planning planning, IcebergSources sources, Server server, TableState state, Query query) {
        try {
            // Finding the instant may mean a wait for the table to catch up.
            if (indexedAs(query, state).columns().stream().noneMatch(new PlanRequest(query.request())::filtersOn)) {
                return Optional.empty();
            }
            long at = server.source(state).history().instantOf(query.snapshotId());
            TableState now = server.table(state.name());
            if (!now.id().equals(state.id())
                    || Following.isOutdated(now, at)
                    || !server.source(state).hasRightDeletes(at)) {
                return Optional.empty();
            }
            Filter filter = Filters.of(
                    query.certain(),
                    new IcebergView(indexedAs(query, now), Map.of()),
                    new PlanRequest(query.request()).caseSensitive());
            Plan plan = new Planner(server.reader(state), now, at).plan(filter, planning.memory());
            planning.indexesUsed().accept(now, plan.indexes());
            return plan.narrows()
                    ? Optional.of(new IndexedSnapshot(planning, sources, now, at, query, plan))
                    : Optional.empty();
        } catch (TidemarkException unusable) {
            return Optional.empty();
        }
    }

    /** Call it first. Returns the only data manifests that can list a match, if the table is large and it can tell. */
    Optional<Set<ManifestFile>> meet(TableMetadata metadata, org.apache.iceberg.Snapshot snapshot, FileIO io) {
        // Until its first comparison, a table of an earlier release may lack files of the snapshot.
        boolean seeks = state.files().paged() != null
                && locations.size() <= MOST_FILES_TO_SEEK
                && Objects.requireNonNull(state.following()).comparedAt() > 0;
        var sought = state.filesAt(at, seeks ? FileQuery.locatedAt(locations) : FileQuery.NONE)
                .toList();
        Optional<Set<ManifestFile>> listing = seeks
                ? new ManifestPaths(planning.context(), state, metadata, io).listing(snapshot, sought)
                : Optional.empty();
        knowsAll = listing.isPresent();
        mirrored = (knowsAll ? sought.stream() : state.filesAt(at))
                .collect(Collectors.toMap(file -> file.source().location(), _ -> 1, Integer::sum));
        return listing;
    }

    boolean mayMatch(DataFile file) {
        return locations.contains(locationOf(file)) || isUnknown(file);
    }

    /** The indexes say nothing of such a file, as when the source has moved. */
    private boolean isUnknown(DataFile file) {
        return !knowsAll && !mirrored.containsKey(locationOf(file));
    }

    /**
     * The plan and the index meet by location. That may keep a file too many, but cannot tell which entry's partition and
     * deletes a copy should have.
     */
    private boolean isListedTwice(String location) {
        return mirrored.getOrDefault(location, 0) > 1;
    }

    /**
     * Picks the files in which an index has found a match, and which the source's bounds have kept out of its plan. Of matches that
     * are too many to count, it picks those of a few files whose bounds prove false. Empty if there are none.
     */
    Optional<Predicate<DataFile>> foundBeside(List<DataFile> planned, List<Column> compared) {
        Set<String> listed = planned.stream().map(this::locationOf).collect(Collectors.toSet());
        List<Long> others = plan.candidates().stream()
                .filter(id -> !listed.contains(locationOf(id)))
                .toList();
        Set<String> found = locationsOf(
                plan.countedRows().isPresent()
                        ? others.stream()
                        : plan
                                .falselyBounded(others.size() <= MOST_FILES_TO_CONFIRM ? others : List.of(), compared)
                                .stream());
        return found.isEmpty() ? Optional.empty() : Optional.of(file -> found.contains(locationOf(file)));
    }

    /** The paths of those in which the client would skip matches by the file's own bounds. */
    Stream<String> falselyBounded(List<DataFile> handed, List<Column> compared) {
        Set<String> wanted = handed.stream().map(this::locationOf).collect(Collectors.toSet());
        List<Long> ids = plan.candidates().stream()
                .filter(id -> wanted.contains(locationOf(id)))
                .toList();
        boolean worthwhile = plan.countedRows().isPresent() || ids.size() <= MOST_FILES_TO_CONFIRM;
        Set<String> found = locationsOf(plan.falselyBounded(worthwhile ? ids : List.of(), compared).stream());
        return handed.stream().filter(file -> found.contains(locationOf(file))).map(DataFile::location);
    }

    /** Takes in the source's own plan. */
    void keepOnly(List<DataFile> files) {
        Set<String> planned = files.stream().map(this::locationOf).collect(Collectors.toSet());
        plan = plan.among(id -> planned.contains(locationOf(id)));
        locations = locationsOf(plan.candidates().stream());
    }

    void dropDeadMatches() {
        try {
            locations = locationsOf(plan.files().stream().map(file -> file.id()));
        } catch (TidemarkException unusable) {
            // The plan is right with those files too.
        }
    }

    /**
     * Files of just the matching rows of those files that it has kept, if that is better.
     */
    Optional<List<Copy>> copyRows(TableMetadata metadata, List<DataFile> planned) {
        RowFiles rowFiles = planning.rowFiles();
        if (rowFiles == null
                || planned.stream().anyMatch(this::isUnknown)
                || locations.stream().anyMatch(this::isListedTwice)
                || !reachesOurFiles(planning.context(), state, metadata)) {
            return Optional.empty();
        }
        Map<String, DataFile> files = new HashMap<>();
        planned.forEach(file -> files.put(locationOf(file), file));

        return NeededColumns.of(
                        query.request(), query.filter(), schemasSince(metadata, query.snapshotId()), state.schema())
                .flatMap(columns -> plan.rows(rowFiles, columns, leaders(metadata, files, columns)))
                .map(written -> written.entrySet().stream()
                        .map(file -> new Copy(describe(metadata, file.getKey(), file.getValue()), file.getValue()))
                        .toList());
    }

    /** For each file's id, the file whose partition the copy of its rows will have. */
    private LongFunction<DataFile> leaders(TableMetadata metadata, Map<String, DataFile> files, List<Column> columns) {
        Map<CopyPartition, DataFile> byPartition = new HashMap<>();
        Map<Long, DataFile> byId = new HashMap<>();
        org.apache.iceberg.Schema named = IcebergSchemas.toIceberg(new Schema(columns, List.of()), Map.of());
        return id -> byId.computeIfAbsent(id, _ -> {
            DataFile file = Objects.requireNonNull(files.get(locationOf(id)));
            CopyPartition partition =
                    CopyPartition.of(file, metadata.spec(file.specId()), field -> matters(field, named));
            return byPartition.computeIfAbsent(partition, _ -> file);
        });
    }

    /**
     * Engines take values from a file's partition, and leave to it the filters and joins that it decides. They can do neither
     * for a column that they have not named.
     */
    private boolean matters(PartitionField field, org.apache.iceberg.Schema named) {
        return named.findField(field.sourceId()) != null
                && (field.transform().isIdentity() || planning.dialect().filtersByPartitions());
    }

    /** A request does not say when its client loaded the table. */
    static List<org.apache.iceberg.Schema> schemasSince(TableMetadata metadata, long snapshotId) {
        int first = Objects.requireNonNullElse(metadata.snapshot(snapshotId).schemaId(), 0);
        return metadata.schemas().stream()
                .filter(schema -> schema.schemaId() >= first || schema.schemaId() == metadata.currentSchemaId())
                .toList();
    }

    private DataFile describe(TableMetadata metadata, DataFile leader, ParquetSource file) {
        return DataFiles.builder(metadata.spec(leader.specId()))
                .withPath(pathOf(file.location()))
                .withFormat(FileFormat.PARQUET)
                .withPartition(leader.partition())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows())
                .build();
    }

    private Set<String> locationsOf(Stream<Long> ids) {
        return ids.map(this::locationOf).collect(Collectors.toSet());
    }

    private String locationOf(long id) {
        return Objects.requireNonNull(state.file(id)).source().location();
    }

    /** To follow a path's links takes longer than all else that a plan does for a file, and a location has none. */
    private String locationOf(DataFile file) {
        return locationsByPath.computeIfAbsent(file.location(), path -> {
            String uri = ManifestPaths.uriOf(path);
            return knowsAll || mirrored.containsKey(uri)
                    ? uri
                    : sources.io(state).locate(path);
        });
    }

    private String pathOf(String location) {
        return IcebergPaths.of(planning.context().store(), location);
    }

    /** Whoever reads a source on S3 may have no way to our folder, and the other way round. */
    static boolean reachesOurFiles(Storage context, TableState state, TableMetadata metadata) {
        return isLocal(metadata.location())
                == isLocal(IcebergPaths.of(context.store(), state.paths().plans()));
    }

    private static boolean isLocal(String path) {
        return Locations.isFileUri(IcebergPaths.toUri(path));
    }

    /** The indexed columns, under the names that a filter has for them, unless their values were of another kind then, or had another default. */
    private static Schema indexedAs(Query query, TableState state) {
        org.apache.iceberg.Schema names = query.names();
        List<Column> columns = state.indexes().values().stream()
                .filter(Index::ready)
                .flatMap(index -> index.spec().terms().fields().stream())
                .filter(field -> !field.inList() && !field.type().nested() && !field.variant())
                .distinct()
                .filter(indexed -> query.theirs().stream()
                        .flatMap(schema -> Stream.ofNullable(schema.findField(indexed.id())))
                        .allMatch(field -> Objects.equals(SourceColumns.defaultOf(field), indexed.defaultValue())))
                .flatMap(indexed -> Stream.ofNullable(names.findField(indexed.id()))
                        .map(field -> NestedField.optional(
                                field.fieldId(), names.findColumnName(field.fieldId()), field.type()))
                        .map(field -> Following.indexed(IcebergSchemas.columnsOf(new org.apache.iceberg.Schema(field))
                                .getFirst()))
                        .filter(column -> column.type().equals(indexed.type()))
                        .map(column -> column.with(indexed.olderFiles())))
                .toList();
        return new Schema(columns, List.of());
    }
}
