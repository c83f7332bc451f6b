package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Plans a followed table. A plan is Iceberg's own, less the files in which an index finds no match, or else copies of the
 * matching rows. Its snapshot may be one that the table does not have, so each page plans again.
 */
record FollowedScans(Planning planning, Server server, IcebergSources sources, TableState state, TableMetadata metadata)
        implements ScanSource {
    private static final int FILES_PER_PAGE = 20_000;

    /** A plan of more claims its heap. */
    private static final int FEW_FILES = 512;

    private static final long BYTES_PER_LISTED_FILE = 800;
    private static final long BYTES_PER_SENT_FILE = 2_500;

    /** Marks a request that named no snapshot, whose client may have loaded the table at any time. */
    private static final String ANY_SCHEMA = "any-schema";

    /** @param copied it is one of the files of matching rows, which another request would not find again */
    record Planned(DataFile file, List<DeleteFile> deletes, boolean copied) {}

    /** The functions read data, so they are asked only for tasks that are sent. */
    private record Tasks(List<Planned> tasks, UnaryOperator<List<Planned>> mended, Supplier<FlinkStop> stop) {}

    @Override
    public int pageFiles() {
        return FILES_PER_PAGE;
    }

    @Override
    public PartitionSpec spec(int id) {
        return metadata.spec(id);
    }

    @Override
    public int specWithNoFields() {
        return HiddenPartitions.specWithNoFields(metadata);
    }

    @Override
    public String uuid() {
        return Objects.requireNonNullElse(metadata.uuid(), "");
    }

    @Override
    public long currentSnapshotId() {
        return metadata.currentSnapshot() == null
                ? -1
                : metadata.currentSnapshot().snapshotId();
    }

    @Override
    public boolean mayNameOurFiles() {
        return planning.rowFiles() != null && IndexedSnapshot.reachesOurFiles(planning.context(), state, metadata);
    }

    @Override
    public Part plan(JsonNode request) {
        refuseLineage(request);
        ObjectNode token = request.isObject() ? request.deepCopy() : Json.object();
        if (!request.hasNonNull("snapshot-id")) {
            long loaded = request.path(ScanPlanner.LOADED_SNAPSHOT).asLong(currentSnapshotId());
            if (loaded == -1) {
                return Whole.EMPTY;
            }
            token.put("snapshot-id", loaded).put(ANY_SCHEMA, true);
        }
        return resume(token.put("share", 0).put("shares", 1));
    }

    /** Readers take this column from a file's sequence number, for which a plan has no place. */
    private void refuseLineage(JsonNode request) {
        String column = MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name();
        if (FollowedTable.hasRowLineage(metadata)
                && new PlanRequest(request).names().anyMatch(column::equalsIgnoreCase)) {
            throw ErrorCode.INVALID.error(
                    "Cannot plan a scan of " + column + " on the server: the client would read it as"
                            + " null. Read it through a catalog with warehouse=manifests, or from the source.");
        }
    }

    /** A file's share depends on its path alone, since an index may become ready between two requests. */
    @Override
    public Part resume(ObjectNode token) {
        long share = token.path("share").asLong();
        long shares = token.path("shares").asLong();
        if (shares < 1) {
            throw ErrorCode.INVALID.error("Invalid plan task: it names no share");
        }
        Tasks found = tasks(token, path -> Math.floorMod(path.hashCode(), shares) == share);
        return new Part() {
            @Override
            public int size() {
                return shares > Integer.MAX_VALUE || found.tasks.stream().anyMatch(Planned::copied)
                        ? 0
                        : found.tasks.size();
            }

            @Override
            public ObjectNode token(int part, int parts) {
                return Json.object()
                        .<ObjectNode>setAll(token)
                        .put("share", share + part * shares)
                        .put("shares", shares * parts);
            }

            @Override
            public Page page() {
                try {
                    return pageOf(found, token);
                } catch (RuntimeException failure) {
                    throw unlessExpired(failure, token);
                }
            }
        };
    }

    private Page pageOf(Tasks found, JsonNode token) {
        PlanRequest request = new PlanRequest(token);
        HiddenPartitions hidden = hiddenFrom(token, found.tasks);
        new MisreadPartitions(planning, sources.io(state), metadata, request, hidden)
                .refuse(found.tasks.stream()
                        .filter(task -> !task.copied())
                        .map(Planned::file)
                        .toList());
        Map<DeleteFile, DeleteFile> bare = new IdentityHashMap<>();
        return new Page(
                found.mended.apply(found.tasks).stream()
                        .map(task -> new Task(
                                task.file(),
                                task.deletes().stream()
                                        .map(deletes -> bare.computeIfAbsent(deletes, DeleteFile::copyWithoutStats))
                                        .toList(),
                                request.filter()))
                        .toList(),
                found.stop.get(),
                hidden::has);
    }

    private HiddenPartitions hiddenFrom(JsonNode token, List<Planned> tasks) {
        return HiddenPartitions.of(
                planning.dialect(),
                metadata,
                schemasOfClient(token, token.path("snapshot-id").asLong()),
                !token.path(ANY_SCHEMA).asBoolean(),
                new PlanRequest(token),
                tasks.stream().flatMap(task -> task.deletes().stream()));
    }

    private Tasks tasks(JsonNode request, Predicate<String> inShare) {
        long snapshotId = Json.read("plan request", () -> JsonUtil.getLong("snapshot-id", request));
        requireSnapshot(metadata, snapshotId, request);
        try {
            sources.requireSound(state, metadata, snapshotId, planning.context().cache());
            return tasks(request, snapshotId, inShare);
        } catch (RuntimeException failure) {
            throw unlessExpired(failure, request);
        }
    }

    /** The source may have expired the snapshot since the look. Iceberg reports its deleted files in several ways. */
    private RuntimeException unlessExpired(RuntimeException failure, JsonNode request) {
        if (!(failure instanceof TidemarkException own && own.code() == ErrorCode.UNAVAILABLE)) {
            requireSnapshot(
                    sources.metadata(Objects.requireNonNull(state.following()).source()),
                    request.path("snapshot-id").asLong(),
                    request);
        }
        return failure;
    }

    private void requireSnapshot(TableMetadata seen, long snapshotId, JsonNode request) {
        if (seen.snapshot(snapshotId) == null) {
            throw (request.path(ANY_SCHEMA).asBoolean() ? ErrorCode.UNAVAILABLE : ErrorCode.EXPIRED)
                    .error("Cannot find snapshot " + snapshotId + " of table '" + state.name()
                            + "': it has expired or never existed");
        }
    }

    private Tasks tasks(JsonNode request, long snapshotId, Predicate<String> inShare) {
        boolean caseSensitive = request.path("case-sensitive").asBoolean(true);
        Expression sent = new PlanRequest(request).expression();
        Expression filter = Json.read("filter", () -> Expressions.rewriteNot(sent));
        OverwrittenManifests overwritten =
                new OverwrittenManifests(planning.context().cache(), server.source(state), state, sources.io(state));
        boolean itsOwnSchema = request.path("use-snapshot-schema").asBoolean();
        TableScan scan =
                scanOf(snapshotId, itsOwnSchema, overwritten.io(), null).caseSensitive(caseSensitive);
        SourceFilter meant = new SourceFilter(
                metadata,
                schemasOfClient(request, snapshotId),
                scan.schema(),
                caseSensitive,
                planning.dialect(),
                hiddenFrom(request, List.of()).hasAll());
        SourceStatistics statistics = new SourceStatistics(
                planning, sources, state, metadata, namesIn(request), new PlanRequest(request).filter());
        Expression certain = meant.certain(statistics.filter());
        // The indexes get negations as they were sent, and narrow nothing by them: NOT (x > 5) may hold for NaN.
        IndexedSnapshot indexed = isBoundAsNow(state) && !new PlanRequest(request).wantsDeadRows(scan.schema())
                ? IndexedSnapshot.of(
                                planning,
                                sources,
                                server,
                                state,
                                new IndexedSnapshot.Query(
                                        request,
                                        snapshotId,
                                        scan.schema(),
                                        schemasOfClient(request, snapshotId),
                                        filter,
                                        meant.certain(sent)))
                        .orElse(null)
                : null;
        TableScan narrow = Optional.ofNullable(indexed)
                .flatMap(known ->
                        Json.read("plan request", () -> known.meet(metadata, scan.snapshot(), overwritten.io())))
                .map(kept -> scanOf(
                                snapshotId,
                                itsOwnSchema,
                                overwritten.io(),
                                ManifestPaths.narrowed(scan.snapshot(), kept, overwritten.io()))
                        .caseSensitive(caseSensitive))
                .orElse(scan);
        Predicate<DataFile> inPartition = meant.ofPartitions(certain);
        Predicate<Planned> mayMatch = task -> inShare.test(task.file().location())
                && inPartition.test(task.file())
                && (indexed == null || indexed.mayMatch(task.file()));
        Expression pruning = Json.read("plan request", () -> meant.forPruning(certain));
        Set<String> unbounded = Json.read(
                "plan request",
                () -> statistics.falselyBounded(() -> new SourceManifests(
                        planning.context(), state, metadata, overwritten.io(), narrow.filter(pruning))));
        Predicate<Planned> isUnbounded = task -> unbounded.contains(task.file().location());
        BiFunction<Predicate<Planned>, Integer, List<Planned>> whateverTheirBounds = (wanted, most) -> {
            Predicate<DataFile> byPartition = meant.byPartitionAlone(certain);
            return ofSource(
                    overwritten.io(),
                    request,
                    narrow,
                    Expressions.alwaysTrue(),
                    wanted.and(mayMatch).and(task -> byPartition.test(task.file())),
                    most);
        };
        BiFunction<Expression, Integer, List<Planned>> alsoMatching = (more, most) -> Json.read("plan request", () -> {
            List<Planned> found = new ArrayList<>(ofSource(
                    overwritten.io(),
                    request,
                    narrow,
                    Expressions.and(pruning, more),
                    isUnbounded.negate().and(mayMatch),
                    most));
            if (!unbounded.isEmpty()) {
                found.addAll(whateverTheirBounds.apply(isUnbounded, most));
            }
            return found;
        });
        List<Column> compared = namesIn(request).comparedBy(new PlanRequest(request).filter(), state);
        List<Planned> tasks = withRoom(request, narrow, most -> {
            List<Planned> found = alsoMatching.apply(Expressions.alwaysTrue(), most);
            if (indexed != null && found.size() < most) {
                indexed.foundBeside(filesOf(found), compared)
                        .map(lost -> Json.read(
                                "plan request", () -> whateverTheirBounds.apply(task -> lost.test(task.file()), most)))
                        .ifPresent(found::addAll);
            }
            return found;
        });
        Function<List<Planned>, Set<String>> misleading = page -> indexed == null
                ? unbounded
                : Stream.concat(unbounded.stream(), indexed.falselyBounded(filesOf(page), compared))
                        .collect(Collectors.toSet());
        overwritten.refuse(scan.snapshot(), filesOf(tasks));
        SourceZeros zeros = new SourceZeros(
                new DroppedZeros(planning.context(), planning.dialect(), forZeros(request)),
                sources,
                server,
                state,
                metadata,
                scan);
        if (indexed != null) {
            List<DataFile> files = filesOf(tasks);
            indexed.keepOnly(files);
            if (request.path("shares").asLong() == 1
                    && indexed.copyRows(metadata, files).orElse(null) instanceof List<IndexedSnapshot.Copy> copies) {
                return new Tasks(
                        copies.stream()
                                .map(copy -> new Planned(copy.file(), List.of(), true))
                                .toList(),
                        UnaryOperator.identity(),
                        () -> zeros.checkCopies(copies));
            }
            indexed.dropDeadMatches();
        }
        SourceTasks mender = new SourceTasks(planning, server, sources.io(state), state, metadata);
        return new Tasks(
                tasks.stream().filter(mayMatch).toList(),
                page -> mender.forPython(
                        mender.withCopiesOf(misleading.apply(page), page, new PlanRequest(request), this::isBoundAsNow),
                        statistics),
                () -> zeros.checkFiles(more -> alsoMatching.apply(more, Integer.MAX_VALUE)));
    }

    private static List<DataFile> filesOf(List<Planned> tasks) {
        return tasks.stream().map(Planned::file).toList();
    }

    /**
     * With a snapshot it may be from Spark, whose releases before 4.1 name none and must not be refused either. But Java
     * folds the condition of a {@link FlinkStop} away in a partition of its column, where only a refusal helps.
     */
    private JsonNode forZeros(JsonNode request) {
        boolean folded = metadata.specs().stream()
                .flatMap(spec -> spec.identitySourceIds().stream())
                .map(id -> metadata.schema().findField(id))
                .anyMatch(column -> column != null && SourceFilter.isFloating(column.type()));
        return folded && request.path(ANY_SCHEMA).asBoolean()
                ? request.<ObjectNode>deepCopy().without("snapshot-id")
                : request;
    }

    /** A plan that proves large starts again once there is room for all that it may need, so that it holds nothing while it waits. */
    private List<Planned> withRoom(JsonNode request, TableScan scan, IntFunction<List<Planned>> upTo) {
        List<Planned> first = upTo.apply(FEW_FILES + 1);
        if (first.size() <= FEW_FILES) {
            return first;
        }
        long files = SourceManifests.filesOf(scan.snapshot(), sources.io(state))
                / request.path("shares").asLong();
        planning.memory().accept(files * BYTES_PER_LISTED_FILE + Math.min(files, FILES_PER_PAGE) * BYTES_PER_SENT_FILE);
        return upTo.apply(Integer.MAX_VALUE);
    }

    /** After a change of the name mapping, the indexes hold other values until the table has caught up. */
    private boolean isBoundAsNow(TableState table) {
        Following following = Objects.requireNonNull(table.following());
        try {
            return following.position() instanceof SourceSnapshot position
                    && (position.id() == SourceSnapshot.NO_ID
                            || sources.headOf(following.source(), metadata).bindsAsAt(position));
        } catch (TidemarkException cannotBeFollowed) {
            return false;
        }
    }

    @Override
    public ClientSchemas namesIn(JsonNode request) {
        Snapshot named = request.hasNonNull("snapshot-id")
                ? metadata.snapshot(request.get("snapshot-id").asLong())
                : null;
        return named == null || named.schemaId() == null
                ? new ClientSchemas(metadata.schema(), metadata.schemas(), metadata.schema())
                : new ClientSchemas(
                        metadata.schema(),
                        schemasOfClient(request, named.snapshotId()),
                        metadata.schemasById().getOrDefault(named.schemaId(), metadata.schema()));
    }

    private List<org.apache.iceberg.Schema> schemasOfClient(JsonNode request, long snapshotId) {
        return request.path(ANY_SCHEMA).asBoolean()
                ? metadata.schemas()
                : IndexedSnapshot.schemasSince(metadata, snapshotId);
    }

    private List<Planned> ofSource(
            StoreFileIO io,
            JsonNode request,
            TableScan scan,
            Expression filter,
            Predicate<Planned> mayMatch,
            int most) {
        TableScan filtered = scan.filter(filter);
        SourceManifests manifests = new SourceManifests(planning.context(), state, metadata, io, filtered);
        if (request.hasNonNull("stats-fields")) {
            filtered = filtered.includeColumnStats(JsonUtil.getStringList("stats-fields", request));
        } else if (scan.schema().schemaId() == metadata.currentSchemaId() && manifests.fitTheCache()) {
            return manifests.planFromCache().filter(mayMatch).limit(most).toList();
        }
        if (manifests.wouldMisleadIceberg()) {
            return manifests
                    .plan(request.hasNonNull("stats-fields"))
                    .filter(mayMatch)
                    .limit(most)
                    .toList();
        }
        try (CloseableIterable<FileScanTask> planned = filtered.planFiles()) {
            return StreamSupport.stream(planned.spliterator(), false)
                    .map(task -> new Planned(task.file(), task.deletes(), false))
                    .filter(mayMatch)
                    .limit(most)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A client that reads the latest names the snapshot that it has seen, and means today's column names. */
    private TableScan scanOf(long snapshotId, boolean itsOwnSchema, StoreFileIO io, @Nullable Snapshot standIn) {
        boolean replaced = isReplaced(metadata.snapshot(snapshotId));
        TableMetadata seen =
                replaced ? EarlierMetadata.at(metadata.snapshot(snapshotId), metadata, sources.io(state)) : metadata;
        // Iceberg binds a filter on the current snapshot to today's columns, whatever schema the scan reports.
        boolean current = !itsOwnSchema
                || (seen.currentSnapshot() != null && seen.currentSnapshot().snapshotId() == snapshotId);
        TableScan scan = new BaseTable(new StaticTableOperations(seen, io, null), state.name(), _ -> {}) {
            /** Iceberg's builder would stamp a rollback by this server's clock, and refuse it if a writer's is ahead. */
            @Override
            public @Nullable Snapshot currentSnapshot() {
                return current ? snapshot(snapshotId) : super.currentSnapshot();
            }

            @Override
            public Snapshot snapshot(long id) {
                return standIn != null && id == snapshotId ? standIn : super.snapshot(id);
            }
        }.newScan();
        return current ? scan : scan.useSnapshot(snapshotId);
    }

    /** Whether a replacement has since retyped one of its columns, or left the table with no snapshot. */
    private boolean isReplaced(Snapshot snapshot) {
        return snapshot.schemaId() instanceof Integer id
                && metadata.schemasById().get(id) instanceof org.apache.iceberg.Schema then
                && (metadata.currentSnapshot() == null
                        || TypeUtil.indexById(then.asStruct()).values().stream()
                                .anyMatch(column -> HiddenPartitions.isRetyped(metadata, column)));
    }
}
