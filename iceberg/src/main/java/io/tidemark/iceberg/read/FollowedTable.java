package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A followed table for Iceberg clients. They get the source's own metadata, and a plan is Iceberg's own, less the files in
 * which an index finds no match, or else copies of the matching rows.
 */
public final class FollowedTable {
    /** Each page plans again, so they are large. */
    private static final int FILES_PER_PAGE = 20_000;

    private static final int FILTER_BYTES_PER_PAGE = 4 << 20;

    /** A plan of more claims its heap. */
    private static final int FEW_FILES = 512;

    private static final long BYTES_PER_LISTED_FILE = 800;
    private static final long BYTES_PER_SENT_FILE = 2_500;

    private static final List<String> PLACES_TO_WRITE = List.of(
            TableProperties.WRITE_DATA_LOCATION,
            TableProperties.WRITE_METADATA_LOCATION,
            "write.object-storage.path",
            "write.folder-storage.path");

    /** Marks a request that named no snapshot, whose client may have loaded the table at any time. */
    private static final String ANY_SCHEMA = "any-schema";

    /** @param copied it is one of the files of matching rows, which another request would not find again */
    record Planned(DataFile file, List<DeleteFile> deletes, boolean copied) {}

    /** @param stop reads data, so it is asked only for tasks that are sent */
    private record Plan(List<Planned> tasks, Supplier<FlinkStop> stop) {}

    private final Server server;
    private final IcebergSources sources;
    private final TableState state;
    private final TableMetadata metadata;
    private final String incoming;

    private FollowedTable(
            Server server, IcebergSources sources, TableState state, Following following, String incoming) {
        this.incoming = incoming;
        this.server = server;
        this.sources = sources;
        this.state = state;
        this.metadata = sources.metadata(following.source());
        following.checkSameSource(Objects.requireNonNullElse(metadata.uuid(), ""));
    }

    /** Empty for a table of our own. It takes no request to the store to find that out. */
    public static Optional<FollowedTable> open(NodeContext context, Server server, String name) {
        if (!(context.sources() instanceof IcebergSources sources) || !server.follows(name)) {
            return Optional.empty();
        }
        TableState state = server.table(name);
        return Optional.ofNullable(state.following())
                .map(following -> new FollowedTable(
                        server,
                        sources,
                        state,
                        following,
                        IcebergPaths.of(context.store(), state.paths().incoming())));
    }

    /** As {@code invalid}, because a client repeats a commit that was {@code refused}. */
    public static void refuseWrite(Server server, String name) {
        try {
            if (server.follows(name)) {
                Following.refuseWrite(server.table(name));
            }
        } catch (TidemarkException e) {
            throw switch (e.code()) {
                case REFUSED -> ErrorCode.INVALID.error(e.getMessage(), e);
                // An earlier copy of the commit may have landed, and after a 503 older clients delete its files.
                case UNAVAILABLE -> ErrorCode.INTERNAL.error(e.getMessage(), e);
                default -> e;
            };
        }
    }

    /** A client that drops, cleans or writes to this table by itself must not touch the source's files. */
    public JsonNode metadata() {
        ObjectNode json = (ObjectNode) Json.parse(TableMetadataParser.toJson(metadata));
        // Not by properties, which users copy to other tables.
        json.put("location", incoming)
                .withObjectProperty("properties")
                .put(TableProperties.GC_ENABLED, "false")
                .remove(PLACES_TO_WRITE);
        HiddenPartitions.addSpec(json, metadata);
        return json;
    }

    public JsonNode metadataFor(Dialect dialect) {
        return PythonMetadata.addedTo((ObjectNode) metadata(), dialect);
    }

    public @Nullable String metadataLocation() {
        return metadata.metadataFileLocation();
    }

    public ObjectNode plan(JsonNode sent, Planning planning) {
        JsonNode request = planning.dialect().understand(sent, namesIn(sent));
        if (request.hasNonNull("start-snapshot-id") || request.hasNonNull("end-snapshot-id")) {
            throw ErrorCode.INVALID.error("Cannot plan an incremental scan on the server. Read it from the manifests.");
        }
        refuseLineage(request);
        ObjectNode reply = Json.object()
                .put("status", "completed")
                .put("plan-id", planning.context().scheduler().uniqueName());
        reply.putArray("file-scan-tasks");
        ObjectNode pinned = request.isObject() ? request.deepCopy() : Json.object();
        Snapshot current = metadata.currentSnapshot();
        if (!request.hasNonNull("snapshot-id") && current != null) {
            pinned.put("snapshot-id", current.snapshotId()).put(ANY_SCHEMA, true);
        }
        if (pinned.hasNonNull("snapshot-id")) {
            reply.setAll(share(pinned.put("table", state.id()).put("share", 0).put("shares", 1), planning));
        }
        if (planning.dialect().isPython()
                && IcebergPaths.isLocal(metadata.location()) == IcebergPaths.isLocal(incoming)) {
            new OldHandles(planning.context(), state)
                    .stop(
                            request,
                            reply,
                            Objects.requireNonNullElse(metadata.uuid(), ""),
                            HiddenPartitions.specWithNoFields(metadata));
        }
        return reply;
    }

    /** Readers take this column from a file's sequence number, for which a plan has no place. */
    private void refuseLineage(JsonNode request) {
        String column = MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name();
        if (hasRowLineage()
                && Stream.concat(
                                request.path("select").valueStream(),
                                request.path("filter").findValues("term").stream())
                        .anyMatch(name -> name.asText().equalsIgnoreCase(column))) {
            throw ErrorCode.INVALID.error(
                    "Cannot plan a scan of " + column + " on the server: the client would read it as"
                            + " null. Read it through a catalog with warehouse=manifests, or from the source.");
        }
    }

    /** Whether a Java client's own plan would have the table's row lineage, and lack nothing that ours has. */
    public boolean isBetterPlannedBy(Dialect dialect) {
        return dialect == Dialect.JAVA
                && hasRowLineage()
                && state.indexes().values().stream().noneMatch(Index::maintained)
                && TypeUtil.indexById(metadata.schema().asStruct()).values().stream()
                        .noneMatch(field -> SourceFilter.isMisjudged(field.type()));
    }

    private boolean hasRowLineage() {
        return metadata.formatVersion() >= 3;
    }

    public ObjectNode fetch(JsonNode request, Planning planning) {
        JsonNode token = Json.parse(request.path("plan-task").asText());
        if (!(token instanceof ObjectNode known)
                || !token.path("table").asText().equals(state.id())
                || token.path("shares").asLong() < 1) {
            throw ErrorCode.EXPIRED.error("Cannot finish the plan: it is of another table. Scan again.");
        }
        return share(known, planning);
    }

    /**
     * A share of the plan, or tokens for the parts of one that is too large. A file's share depends on its path alone,
     * since an index may become ready between two requests.
     */
    private ObjectNode share(ObjectNode token, Planning planning) {
        Dialect dialect = planning.dialect();
        long share = token.path("share").asLong();
        long shares = token.path("shares").asLong();
        Plan plan = tasks(token, planning, path -> Math.floorMod(path.hashCode(), shares) == share);
        List<Planned> tasks = plan.tasks();
        // Each task and each token repeats the filter.
        int most = Math.clamp(FILTER_BYTES_PER_PAGE / filterOf(token).toString().length(), 2, FILES_PER_PAGE);
        if (tasks.size() <= most
                || shares > Integer.MAX_VALUE
                || tasks.getFirst().copied()) {
            new MisreadPartitions(
                            planning, sources, metadata, new PlanRequest(token), hiddenFrom(dialect, token, tasks))
                    .refuse(tasks.stream()
                            .filter(task -> !task.copied())
                            .map(Planned::file)
                            .toList());
            return page(tasks, token, dialect, plan.stop().get());
        }
        int parts = Math.min(most, tasks.size() / most + 2);
        ObjectNode reply = page(List.of(), token, dialect, FlinkStop.NONE);
        for (int part = 0; part < parts; part++) {
            reply.withArray("plan-tasks")
                    .add(token.put("share", share + part * shares)
                            .put("shares", shares * parts)
                            .toString());
        }
        return reply;
    }

    private ObjectNode page(List<Planned> tasks, JsonNode request, Dialect dialect, FlinkStop stop) {
        ObjectNode page = Json.object();
        ArrayNode described = page.putArray("file-scan-tasks");
        JsonNode residual = stop.addTo(dialect.residual(namesIn(request), request));
        HiddenPartitions hidden = hiddenFrom(dialect, request, tasks);
        Map<String, Integer> deleteNumbers = new HashMap<>();
        for (Planned task : tasks) {
            ObjectNode one = described.addObject();
            one.set("data-file", toJson(task.file(), dialect, hidden));
            one.set(
                    "residual-filter",
                    PartitionZeros.matchedIn(
                            residual, task.file(), metadata.spec(task.file().specId())));
            for (DeleteFile deletes : task.deletes()) {
                one.withArray("delete-file-references")
                        .add(deleteNumbers.computeIfAbsent(deletes.location() + "@" + deletes.contentOffset(), _ -> {
                            return page.withArray("delete-files")
                                            .add(toJson(deletes.copyWithoutStats(), dialect, hidden))
                                            .size()
                                    - 1;
                        }));
            }
        }
        return page;
    }

    private JsonNode toJson(ContentFile<?> file, Dialect dialect, HiddenPartitions hidden) {
        return hidden.describe(file, dialect.toJson(file, metadata.spec(file.specId())));
    }

    private HiddenPartitions hiddenFrom(Dialect dialect, JsonNode token, List<Planned> tasks) {
        return HiddenPartitions.of(
                dialect,
                metadata,
                schemasOfClient(token, token.path("snapshot-id").asLong()),
                !token.path(ANY_SCHEMA).asBoolean(),
                new PlanRequest(token),
                tasks.stream().flatMap(task -> task.deletes().stream()));
    }

    private Plan tasks(JsonNode request, Planning planning, Predicate<String> inShare) {
        long snapshotId = Json.read("plan request", () -> JsonUtil.getLong("snapshot-id", request));
        requireSnapshot(metadata, snapshotId);
        try {
            sources.requireSound(metadata, snapshotId, planning.context().cache());
            return tasks(request, snapshotId, planning, inShare);
        } catch (MissingObjectException missing) {
            // The source may have expired the snapshot, and deleted its manifests, since the look.
            requireSnapshot(
                    sources.metadata(Objects.requireNonNull(state.following()).source()), snapshotId);
            throw missing;
        }
    }

    private void requireSnapshot(TableMetadata seen, long snapshotId) {
        if (seen.snapshot(snapshotId) == null) {
            throw ErrorCode.EXPIRED.error("Cannot find snapshot " + snapshotId + " of table '" + state.name()
                    + "': it has expired or never existed");
        }
    }

    private Plan tasks(JsonNode request, long snapshotId, Planning planning, Predicate<String> inShare) {
        boolean caseSensitive = request.path("case-sensitive").asBoolean(true);
        Expression sent = Json.read("filter", () -> ExpressionParser.fromJson(filterOf(request)));
        Expression filter = Json.read("filter", () -> Expressions.rewriteNot(sent));
        TableScan scan = scanOf(snapshotId, request.path("use-snapshot-schema").asBoolean())
                .caseSensitive(caseSensitive);
        SourceFilter meant = new SourceFilter(
                metadata,
                schemasOfClient(request, snapshotId),
                scan.schema(),
                caseSensitive,
                planning.dialect(),
                hiddenFrom(planning.dialect(), request, List.of()).hasAll());
        Expression certain = meant.certain(filter);
        // The indexes get negations as they were sent, and narrow nothing by them: NOT (x > 5) may hold for NaN.
        IndexedSnapshot indexed = isBoundAsNow() && !new PlanRequest(request).wantsDeadRows(scan.schema())
                ? IndexedSnapshot.of(
                                planning,
                                sources,
                                server,
                                state,
                                new IndexedSnapshot.Query(
                                        request, snapshotId, scan.schema(), filter, meant.certain(sent)))
                        .orElse(null)
                : null;
        Predicate<DataFile> inPartition = meant.ofPartitions(certain);
        Predicate<Planned> mayMatch = task -> inShare.test(task.file().location())
                && inPartition.test(task.file())
                && (indexed == null || indexed.mayMatch(task.file()));
        BiFunction<Expression, Integer, List<Planned>> alsoMatching = (more, most) -> Json.read(
                "plan request",
                () -> ofSource(
                        planning.context(),
                        request,
                        scan,
                        Expressions.and(meant.forPruning(certain), more),
                        mayMatch,
                        most));
        List<Planned> tasks =
                withRoom(planning, request, scan, most -> alsoMatching.apply(Expressions.alwaysTrue(), most));
        SourceZeros zeros = new SourceZeros(
                new DroppedZeros(planning.context(), planning.dialect(), forZeros(request)),
                sources,
                server,
                state,
                metadata,
                scan);
        if (indexed != null) {
            List<DataFile> files = tasks.stream().map(Planned::file).toList();
            indexed.keepOnly(files);
            if (request.path("shares").asLong() == 1
                    && indexed.copyRows(metadata, files).orElse(null) instanceof List<IndexedSnapshot.Copy> copies) {
                return new Plan(
                        copies.stream()
                                .map(copy -> new Planned(copy.file(), List.of(), true))
                                .toList(),
                        () -> zeros.checkCopies(copies));
            }
            indexed.dropDeadMatches();
        }
        return new Plan(
                tasks.stream().filter(mayMatch).toList(),
                () -> zeros.checkFiles(more -> alsoMatching.apply(more, Integer.MAX_VALUE)));
    }

    /**
     * With a snapshot it may be from Spark, whose releases before 4.1 name none and must not be refused either. But Java
     * folds a {@link FlinkStop} away in a partition of its column, where only a refusal helps.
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
    private List<Planned> withRoom(
            Planning planning, JsonNode request, TableScan scan, IntFunction<List<Planned>> upTo) {
        List<Planned> first = upTo.apply(FEW_FILES + 1);
        if (first.size() <= FEW_FILES) {
            return first;
        }
        long files = CachedManifests.filesOf(scan.snapshot(), sources.io())
                / request.path("shares").asLong();
        planning.memory().accept(files * BYTES_PER_LISTED_FILE + Math.min(files, FILES_PER_PAGE) * BYTES_PER_SENT_FILE);
        return upTo.apply(Integer.MAX_VALUE);
    }

    /** After a change of the name mapping, the indexes hold other values until the table has caught up. */
    private boolean isBoundAsNow() {
        Following following = Objects.requireNonNull(state.following());
        try {
            return following.position() instanceof SourceSnapshot position
                    && (position.id() == SourceSnapshot.NO_ID
                            || sources.headOf(following.source(), metadata).bindsAsAt(position));
        } catch (TidemarkException cannotBeFollowed) {
            return false;
        }
    }

    private ClientSchemas namesIn(JsonNode request) {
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
            NodeContext context,
            JsonNode request,
            TableScan scan,
            Expression filter,
            Predicate<Planned> mayMatch,
            int most) {
        CachedManifests cached = new CachedManifests(context, state.paths(), metadata, sources.io());
        TableScan filtered = scan.filter(filter);
        if (request.hasNonNull("stats-fields")) {
            filtered = filtered.includeColumnStats(JsonUtil.getStringList("stats-fields", request));
        } else if (scan.schema().schemaId() == metadata.currentSchemaId() && cached.canPlan(scan.snapshot())) {
            return cached.filesFor(scan.snapshot(), filter, scan.isCaseSensitive())
                    .map(file -> new Planned(file, List.of(), false))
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
    private TableScan scanOf(long snapshotId, boolean itsOwnSchema) {
        TableMetadata seen = metadata;
        if (isReplaced(metadata.snapshot(snapshotId))) {
            seen = EarlierMetadata.at(metadata.snapshot(snapshotId), metadata, sources.io());
        } else if (!itsOwnSchema) {
            seen = TableMetadata.buildFrom(metadata)
                    .setBranchSnapshot(snapshotId, SnapshotRef.MAIN_BRANCH)
                    .discardChanges()
                    .build();
        }
        TableScan scan =
                new BaseTable(new StaticTableOperations(seen, sources.io(), null), state.name(), _ -> {}).newScan();
        // Iceberg binds a filter on the current snapshot to today's columns, whatever schema the scan reports.
        boolean current =
                seen.currentSnapshot() != null && seen.currentSnapshot().snapshotId() == snapshotId;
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

    private static JsonNode filterOf(JsonNode request) {
        return request.hasNonNull("filter") ? request.get("filter") : BooleanNode.TRUE;
    }
}
