package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.engine.plan.Selection;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Plans scans. A large plan comes in pages whose tokens hold all that is needed, so any server can answer them. */
public final class ScanPlanner {
    private static final List<String> INCREMENTAL = List.of("start-snapshot-id", "end-snapshot-id");

    private static final int FILTER_BYTES_PER_LIST = 2 << 20;
    private static final int PARALLEL_WRITES = 16;

    private final NodeContext context;
    private final Dialect dialect;
    private final @Nullable RowFiles rowFiles;
    private final EarlySettling earlySettling;

    public ScanPlanner(Planning planning) {
        this.dialect = planning.dialect();
        this.context = planning.context();
        this.rowFiles = planning.rowFiles();
        this.earlySettling = planning.earlySettling();
    }

    public ObjectNode plan(CatalogTable table, JsonNode sent) {
        JsonNode request =
                dialect.understand(sent, new ClientSchemas(table.iceberg().icebergSchema()));
        if (INCREMENTAL.stream().anyMatch(request::hasNonNull)) {
            throw ErrorCode.INVALID.error("Cannot plan an incremental scan on the server. Read it from the manifests.");
        }
        Long snapshotId = Json.read("plan request", () -> JsonUtil.getLongOrNull("snapshot-id", request));
        JsonNode filter = request.hasNonNull("filter") ? request.get("filter") : BooleanNode.TRUE;
        Expression expression = Json.read("filter", () -> ExpressionParser.fromJson(filter));
        ObjectNode reply = Json.object()
                .put("status", "completed")
                .put("plan-id", context.scheduler().uniqueName());
        reply.putArray("file-scan-tasks");
        (snapshotId == null ? table.current() : table.find(snapshotId))
                .ifPresent(snapshot -> reply.setAll(plan(table, snapshot, request, expression)));
        if (dialect.mayBePython()) {
            new OldHandles(context, table.state())
                    .stop(request, reply, ServedProperties.uuidOf(table.state().id()), 0);
        }
        return reply;
    }

    private ObjectNode plan(CatalogTable table, Snapshot snapshot, JsonNode request, Expression filter) {
        long at = table.lastInstantOf(snapshot);
        JsonNode residual = dialect.residual(new ClientSchemas(table.iceberg().icebergSchema()), request);
        PlanRequest asked = new PlanRequest(request);
        Selection selection = asked.wantsDeadRows(table.iceberg().icebergSchema())
                ? null
                : new FileSelector(table, at, asked.caseSensitive()).select(filter, null);
        if (selection == null || selection.rows() > Selection.FEW_ROWS) {
            earlySettling.afterLargePlan(table.state());
        }
        DroppedZeros zeros = new DroppedZeros(context, dialect, request);
        if (selection != null
                && copyRows(table, at, selection, request, filter) instanceof List<ParquetSource> copies) {
            JsonNode guarded =
                    zeros.checkCopies(table.state().schema().columns(), copies).addTo(residual);
            ObjectNode page = Json.object();
            ArrayNode tasks = page.putArray("file-scan-tasks");
            for (ParquetSource copy : copies) {
                String path = IcebergPaths.of(context.store(), copy.location());
                addTask(tasks, table, table.iceberg().dataFile(path, copy.size(), copy.rows(), Map.of()), guarded);
            }
            return page;
        }
        List<Long> files = selection == null
                ? table.state().filesAt(at).map(DataFile::id).toList()
                : List.copyOf(selection.filesWithLiveMatches(table.reader(), at));
        List<DataFile> planned =
                files.stream().map(id -> fileOf(table, snapshot, id)).toList();
        SnapshotFiles ofSnapshot = new SnapshotFiles(context, table, snapshot, dialect, Set.of());
        ofSnapshot.refuseMisledFilter(planned, request.path("filter"));
        Set<Long> copied =
                toCopy(ofSnapshot.asInspectedToday(planned), table.state().schema(), asked);
        return pageAndRest(table, snapshot, files, copied, residual, zeros.checkFiles(table, at, planned));
    }

    /** The ids of the files that the client would misread. Throws if they are too many to copy. */
    private Set<Long> toCopy(Stream<DataFile> files, Schema schema, PlanRequest request) {
        Map<Binding, Optional<String>> objections = new LinkedHashMap<>();
        List<DataFile> copied = Substitutes.ifAffordable(files.filter(file -> objections
                .computeIfAbsent(file.source().binding(), _ -> dialect.objectionTo(file.source(), schema, request))
                .isPresent()));
        if (copied.isEmpty()) {
            objections.values().stream().flatMap(Optional::stream).forEach(objection -> {
                throw ErrorCode.INVALID.error(objection);
            });
        }
        return copied.stream().map(DataFile::id).collect(Collectors.toSet());
    }

    /** A file of the matching rows, or none if there are no such rows. Null if whole files are better. */
    private @Nullable List<ParquetSource> copyRows(
            CatalogTable table, long at, Selection selection, JsonNode request, Expression filter) {
        return Optional.ofNullable(rowFiles)
                .flatMap(copier -> NeededColumns.of(
                                request,
                                filter,
                                List.of(table.iceberg().icebergSchema()),
                                table.state().schema())
                        .map(columns -> new RowFiles.Request(table.reader(), table.state(), at, selection, columns))
                        .flatMap(wanted -> copier.write(wanted, _ -> true)))
                .map(written -> List.copyOf(written.values()))
                .orElse(null);
    }

    public ObjectNode fetch(CatalogTable table, JsonNode request) {
        JsonNode token = Json.parse(request.path("plan-task").asText());
        List<Long> files = Json.read("plan task", () -> JsonUtil.getLongList("files", token));
        Snapshot snapshot = table.state().snapshots().get(token.path("instant").asLong());
        if (snapshot == null
                || !token.path("table").asText().equals(table.state().id())
                || (token.has("history")
                        && token.get("history").asLong()
                                != SnapshotIds.fingerprintAt(table.state(), snapshot.instant()))) {
            throw ErrorCode.EXPIRED.error("Cannot finish the plan: its snapshot has expired. Scan again.");
        }
        Set<Long> copied =
                token.path("copied").valueStream().map(JsonNode::asLong).collect(Collectors.toSet());
        return pageAndRest(table, snapshot, files, copied, token.path("filter"), FlinkStop.of(token));
    }

    /** Each task and each token repeats the filter. So with a long one a reply has few, and a token leads to further tokens. */
    private ObjectNode pageAndRest(
            CatalogTable table,
            Snapshot snapshot,
            List<Long> files,
            Set<Long> copied,
            JsonNode filter,
            FlinkStop stop) {
        int copies = Math.max(
                2, FILTER_BYTES_PER_LIST / Math.max(1, filter.toString().length()));
        int pageFiles = Math.min(SnapshotFiles.BATCH_FILES, copies);
        int first = Math.min(pageFiles, files.size());
        ObjectNode reply = page(table, snapshot, files.subList(0, first), copied, filter, stop);
        files.stream()
                .skip(first)
                .gather(Gatherers.windowFixed(Math.max(pageFiles, Math.ceilDiv(files.size() - first, copies))))
                .forEach(rest -> reply.withArray("plan-tasks").add(token(table, snapshot, rest, copied, filter, stop)));
        return reply;
    }

    private static String token(
            CatalogTable table,
            Snapshot snapshot,
            List<Long> files,
            Set<Long> copied,
            JsonNode filter,
            FlinkStop stop) {
        ObjectNode token = Json.object().put("table", table.state().id()).put("instant", snapshot.instant());
        token.put("history", SnapshotIds.fingerprintAt(table.state(), snapshot.instant()));
        files.forEach(token.putArray("files")::add);
        files.stream().filter(copied::contains).forEach(token.putArray("copied")::add);
        stop.writeTo(token);
        return token.set("filter", filter).toString();
    }

    private ObjectNode page(
            CatalogTable table,
            Snapshot snapshot,
            List<Long> fileIds,
            Set<Long> copied,
            JsonNode filter,
            FlinkStop stop) {
        List<DataFile> files =
                fileIds.stream().map(id -> fileOf(table, snapshot, id)).toList();
        ObjectNode page = Json.object();
        ArrayNode tasks = page.putArray("file-scan-tasks");
        LongFunction<JsonNode> residuals = new Residuals(table, fileIds).of(filter);
        Map<String, Integer> deleteNumbers = new HashMap<>();
        for (SnapshotFiles.Described file : describe(table, snapshot, files, copied, filter)) {
            PartitionSpec spec = table.iceberg().spec(file.data().specId());
            ObjectNode task = addTask(
                    tasks,
                    table,
                    file.data(),
                    stop.addTo(residuals.apply(file.source().id())));
            if (file.deletes() instanceof DeleteFile deletes) {
                task.putArray("delete-file-references")
                        .add(deleteNumbers.computeIfAbsent(
                                deletes.location(),
                                _ -> page.withArray("delete-files")
                                                .add(dialect.toJson(deletes, spec))
                                                .size()
                                        - 1));
            }
        }
        return page;
    }

    private List<SnapshotFiles.Described> describe(
            CatalogTable table, Snapshot snapshot, List<DataFile> files, Set<Long> copied, JsonNode filter) {
        List<SnapshotFiles.Described> described =
                new SnapshotFiles(context, table, snapshot, dialect, copied).describe(files);
        if (!dialect.skipsZerosFor(new ClientSchemas(table.iceberg().icebergSchema()), filter)) {
            return described;
        }
        MetadataFolder folder = SnapshotFiles.folderOf(context, table, snapshot.timeMillis());
        return context.scheduler()
                .map(
                        described,
                        PARALLEL_WRITES,
                        file -> file.deletes() != null
                                        || copied.contains(file.source().id())
                                ? file
                                : new SnapshotFiles.Described(
                                        file.source(), file.data(), PythonGuards.againstStatistics(file, folder)));
    }

    private ObjectNode addTask(ArrayNode tasks, CatalogTable table, org.apache.iceberg.DataFile file, JsonNode filter) {
        ObjectNode task = tasks.addObject();
        task.set("data-file", dialect.toJson(file, table.iceberg().spec(file.specId())));
        // Java applies only what it is sent back. Its values go as they came, since clients spell values differently.
        return task.set(
                "residual-filter",
                PartitionZeros.matchedIn(filter, file, table.iceberg().spec(file.specId())));
    }

    private static DataFile fileOf(CatalogTable table, Snapshot snapshot, long id) {
        DataFile file = table.state().file(id);
        if (file == null || !file.visibleAt(snapshot.instant())) {
            throw ErrorCode.INVALID.error("Invalid plan task: file " + id + " is not in its snapshot");
        }
        return file;
    }
}
