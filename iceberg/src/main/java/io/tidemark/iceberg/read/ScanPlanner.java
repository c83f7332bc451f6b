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
import java.util.Optional;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/** Answers requests for plans, of own and followed tables alike: in pages, and in the client's {@link Dialect}. */
public final class ScanPlanner {
    /** In a request that names no snapshot, the one that its client has loaded, or -1 for an empty table. */
    public static final String LOADED_SNAPSHOT = "loaded-snapshot-id";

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
        ObjectNode doubts = new OldHandles(planning, table).doubtsOf(request);
        return Json.object()
                .put("status", "completed")
                .put("plan-id", planning.context().scheduler().uniqueName())
                .setAll(pageOrTokens(table, table.plan(request), request, doubts));
    }

    ObjectNode fetch(ScanSource table, JsonNode request) {
        if (!(Json.parse(request.path("plan-task").asText()) instanceof ObjectNode token)
                || !token.path("table").asText().equals(table.state().id())) {
            throw ErrorCode.EXPIRED.error(
                    "Cannot finish the plan: it is of another table, or has expired. Scan again.");
        }
        return pageOrTokens(table, table.resume(token), token, OldHandles.doubtsIn(token));
    }

    /** Each task and each token repeats the filter. So with a long one a reply has few, and a token leads to further tokens. */
    private ObjectNode pageOrTokens(ScanSource table, Part plan, JsonNode request, ObjectNode doubts) {
        int copies = Math.max(
                2,
                FILTER_BYTES_PER_PAGE
                        / new PlanRequest(request).filter().toString().length());
        int most = Math.min(copies, table.pageFiles());
        int leastPages = plan.leastPages();
        if (plan.size() <= most && leastPages <= 1) {
            ObjectNode page = render(table, plan.page(), table.namesIn(request));
            new OldHandles(planning, table).addStops(page, doubts);
            return page;
        }
        ObjectNode reply = Json.object();
        reply.putArray("file-scan-tasks");
        // One to spare, since parts may be uneven.
        int parts = Math.min(copies, Math.max(leastPages, plan.size() / most + 2));
        for (int part = 0; part < parts; part++) {
            reply.withArray("plan-tasks")
                    .add(plan.token(part, parts)
                            .put("table", table.state().id())
                            .setAll(doubts)
                            .toString());
        }
        return reply;
    }

    private ObjectNode render(ScanSource table, Page page, ClientSchemas names) {
        ObjectNode reply = Json.object();
        ArrayNode tasks = reply.putArray("file-scan-tasks");
        Map<JsonNode, JsonNode> residuals = new IdentityHashMap<>();
        Map<String, Integer> deleteNumbers = new HashMap<>();
        Optional<DataFile> stop = page.stop().column() != null && table.mayNameOurFiles()
                ? FlinkStop.fileIn(planning.folderOfStops(table.state()), names)
                : Optional.empty();
        stop.ifPresent(file -> tasks.addObject()
                .put("residual-filter", true)
                .set("data-file", withNoPartition(table, dialect.toJson(file, PartitionSpec.unpartitioned()))));
        FlinkStop inFilters = stop.isPresent() ? FlinkStop.NONE : page.stop();
        for (Task task : page.tasks()) {
            ObjectNode json = tasks.addObject().set("data-file", toJson(table, page, task.file()));
            // Java applies only what it is sent back. Its values go as they came, since clients spell values
            // differently.
            JsonNode residual = residuals.computeIfAbsent(
                    task.filter(), filter -> inFilters.addTo(dialect.residual(names, filter)));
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

    static ObjectNode withNoPartition(ScanSource table, JsonNode file) {
        ((ObjectNode) file).put("spec-id", table.specWithNoFields()).putArray("partition");
        return (ObjectNode) file;
    }
}
