package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.read.ScanSource.Page;
import io.tidemark.iceberg.read.ScanSource.Part;
import io.tidemark.iceberg.read.ScanSource.Task;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/** Answers requests for plans, of own and followed tables alike: in pages, and in the client's {@link Dialect}. */
public final class ScanPlanner {
    /** In a request that names no snapshot, the one that its client has loaded, or -1 for an empty table. */
    public static final String LOADED_SNAPSHOT = "loaded-snapshot-id";
    /** The last write of that snapshot, if the request may be from a handle with other rows. */
    public static final String DOUBTED_WRITE = "doubted-write-id";

    private static final List<String> INCREMENTAL = List.of("start-snapshot-id", "end-snapshot-id");
    private static final int FILTER_BYTES_PER_PAGE = 2 << 20;

    private final Planning planning;
    private final Dialect dialect;

    public ScanPlanner(Planning planning) {
        this.planning = planning;
        this.dialect = planning.dialect();
    }

    public ObjectNode plan(CatalogTable table, JsonNode request) {
        return plan(new OwnScans(planning, table), request);
    }

    public ObjectNode fetch(CatalogTable table, JsonNode request) {
        return fetch(new OwnScans(planning, table), request);
    }

    ObjectNode plan(ScanSource table, JsonNode sent) {
        JsonNode request = dialect.understand(sent, table.namesIn(sent));
        if (INCREMENTAL.stream().anyMatch(request::hasNonNull)) {
            throw ErrorCode.INVALID.error("Cannot plan an incremental scan on the server. Read it from the manifests.");
        }
        OldHandles oldHandles = new OldHandles(planning.context(), table.state());
        oldHandles.refuseOtherColumns(dialect, sent, table.namesIn(sent));
        ObjectNode reply = Json.object()
                .put("status", "completed")
                .put("plan-id", planning.context().scheduler().uniqueName())
                .setAll(pageOrTokens(table, table.plan(request), request));
        table.uuidFor(dialect).stream()
                .flatMap(uuid -> oldHandles.stopsFor(planning, request, uuid).reversed().stream())
                .forEach(stop -> reply.withArray("file-scan-tasks")
                        .insertObject(0)
                        // A count opens a file only if its task has a filter.
                        .put("residual-filter", false)
                        .set("data-file", withNoPartition(table, dialect.toJson(stop, PartitionSpec.unpartitioned()))));
        return reply;
    }

    ObjectNode fetch(ScanSource table, JsonNode request) {
        if (!(Json.parse(request.path("plan-task").asText()) instanceof ObjectNode token)
                || !token.path("table").asText().equals(table.state().id())) {
            throw ErrorCode.EXPIRED.error(
                    "Cannot finish the plan: it is of another table, or has expired. Scan again.");
        }
        return pageOrTokens(table, table.resume(token), token);
    }

    /** Each task and each token repeats the filter. So with a long one a reply has few, and a token leads to further tokens. */
    private ObjectNode pageOrTokens(ScanSource table, Part plan, JsonNode request) {
        int copies = Math.max(
                2,
                FILTER_BYTES_PER_PAGE
                        / new PlanRequest(request).filter().toString().length());
        int most = Math.min(copies, table.pageFiles());
        if (plan.size() <= most) {
            return render(table, plan.page(), table.namesIn(request));
        }
        ObjectNode reply = Json.object();
        reply.putArray("file-scan-tasks");
        // One to spare, since parts may be uneven.
        int parts = Math.min(copies, plan.size() / most + 2);
        for (int part = 0; part < parts; part++) {
            reply.withArray("plan-tasks")
                    .add(plan.token(part, parts)
                            .put("table", table.state().id())
                            .toString());
        }
        return reply;
    }

    private ObjectNode render(ScanSource table, Page page, ClientSchemas names) {
        ObjectNode reply = Json.object();
        ArrayNode tasks = reply.putArray("file-scan-tasks");
        Map<JsonNode, JsonNode> residuals = new IdentityHashMap<>();
        Map<String, Integer> deleteNumbers = new HashMap<>();
        for (Task task : page.tasks()) {
            ObjectNode json = tasks.addObject().set("data-file", toJson(table, page, task.file()));
            // Java applies only what it is sent back. Its values go as they came, since clients spell values
            // differently.
            JsonNode residual = residuals.computeIfAbsent(
                    task.filter(), filter -> page.stop().addTo(dialect.residual(names, filter)));
            json.set(
                    "residual-filter",
                    PartitionZeros.matchedIn(
                            residual, task.file(), table.spec(task.file().specId())));
            for (DeleteFile deletes : task.deletes()) {
                json.withArray("delete-file-references")
                        .add(deleteNumbers.computeIfAbsent(
                                deletes.location() + "@" + deletes.contentOffset(),
                                _ -> reply.withArray("delete-files")
                                                .add(toJson(table, page, deletes))
                                                .size()
                                        - 1));
            }
        }
        return reply;
    }

    private JsonNode toJson(ScanSource table, Page page, ContentFile<?> file) {
        JsonNode json = dialect.toJson(file, table.spec(file.specId()));
        return page.hidden().test(file) ? withNoPartition(table, json) : json;
    }

    private static JsonNode withNoPartition(ScanSource table, JsonNode file) {
        ((ObjectNode) file).put("spec-id", table.specWithNoFields()).putArray("partition");
        return file;
    }
}
