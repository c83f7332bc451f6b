package io.tidemark.iceberg.read;

import static io.tidemark.format.parquet.write.StoredTypes.NO_FIELD_ID;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;

/**
 * A request for a plan need name neither a snapshot nor the table's id, so all handles of a session send the same one. Where
 * they may mean different things, the plan has a file of no rows, which only a handle with the planned rows can read.
 *
 * <p>For PyIceberg its columns have no field ids, and names that only such a handle's mapping knows. Polars uses nothing by
 * which two handles differ, so it is stopped through each, unless the older ones are empty. For Java the file has a spec that only the planned table has.
 */
public final class OldHandles {
    private static final String DOUBTED_WRITE = "doubted-write-id";
    private static final String ONLY_EMPTY = "older-handles-are-empty";
    private static final String REMADE = "table-was-made-again";

    private static final String TO_POLARS = "this handle may be out of date, so pass"
            + " snapshot_id=table.current_snapshot().snapshot_id to scan_iceberg, or use a new catalog object";

    private final Planning planning;
    private final ScanSource table;

    OldHandles(Planning planning, ScanSource table) {
        this.planning = planning;
        this.table = table;
    }

    /** Lets a Java client's handle pass the plans of a session that has also loaded an earlier table of its name. */
    public static JsonNode marked(JsonNode metadata) {
        ObjectNode marked = metadata.deepCopy();
        marked.withArray("partition-specs")
                .addObject()
                .put("spec-id", specOf(metadata.path("table-uuid").asText()))
                .putArray("fields");
        return marked;
    }

    /** Far above a table's own ids, and below that of {@link HiddenPartitions}. */
    private static int specOf(String tableUuid) {
        return (1 << 30) + (tableUuid.hashCode() >>> 3);
    }

    /** Notes in a request that its session may have a handle whose last write is another. */
    public static void doubtWrite(ObjectNode request, long lastWriteId) {
        request.put(DOUBTED_WRITE, lastWriteId);
    }

    /** Notes in a request that those other handles have no snapshot. */
    public static void doubtOnlyEmptyHandles(ObjectNode request) {
        request.put(ONLY_EMPTY, true);
    }

    /** Notes in a request that its session has loaded an earlier table of this name. */
    public static void doubtTable(ObjectNode request) {
        request.put(REMADE, true);
    }

    /** What each page of this request's plan must know. Throws if old handles cannot be stopped otherwise. */
    ObjectNode doubtsOf(JsonNode request) {
        Dialect dialect = planning.dialect();
        ObjectNode doubts = Json.object();
        if (request.hasNonNull("snapshot-id")) {
            return doubts;
        }
        if (dialect == Dialect.JAVA) {
            if (request.has(REMADE)) {
                doubtTable(doubts);
            }
        } else if (request.has(DOUBTED_WRITE)) {
            doubtWrite(doubts, request.get(DOUBTED_WRITE).asLong());
            if (request.has(ONLY_EMPTY) && table.state().following() == null && selectsAFlatColumn(request)) {
                doubtOnlyEmptyHandles(doubts);
            }
        } else if (dialect.isPython() && !request.has(ScanPlanner.LOADED_SNAPSHOT)) {
            // Its cookies were lost, so it may have loaded anything.
            doubtWrite(doubts, table.currentSnapshotId());
        }
        if (!doubts.isEmpty() && (dialect == Dialect.UNKNOWN || !table.mayNameOurFiles())) {
            throw ErrorCode.INVALID.error("Cannot plan a scan of table '"
                    + table.state().name()
                    + "' that names no snapshot: this catalog object may have loaded the table in several states, and the"
                    + " request does not say which is meant. Pass snapshot_id=table.current_snapshot().snapshot_id, or"
                    + " use a new catalog object.");
        }
        return doubts;
    }

    /** Polars looks only at the partitions of the columns that it selects. Every handle has the first column. */
    private boolean selectsAFlatColumn(JsonNode request) {
        PlanRequest asked = new PlanRequest(request);
        return table.state().schema().columns().stream()
                .limit(request.hasNonNull("select") ? Long.MAX_VALUE : 1)
                .anyMatch(column -> !column.type().nested() && asked.selects(column.name()));
    }

    static ObjectNode doubtsIn(ObjectNode token) {
        return token.deepCopy().retain(DOUBTED_WRITE, ONLY_EMPTY, REMADE);
    }

    /** At both ends of the page, since a reader of the first or the last few rows opens no other files. */
    void addStops(ObjectNode page, JsonNode doubts) {
        stopFor(page, doubts)
                .ifPresent(stop ->
                        page.withArray("file-scan-tasks").insert(0, stop).add(stop));
    }

    private Optional<ObjectNode> stopFor(ObjectNode page, JsonNode doubts) {
        if (doubts.has(REMADE)) {
            List<Column> columns = table.state().schema().columns();
            DataFile file = folder().emptyFile("handle-" + MetadataFolder.digestOf(columns), columns);
            ObjectNode task = taskOf(file);
            task.withObjectProperty("data-file").put("spec-id", specOf(table.uuid()));
            return Optional.of(task);
        }
        return Optional.ofNullable(doubts.get(DOUBTED_WRITE))
                .map(write -> forPython(page, write.asLong(), doubts.has(ONLY_EMPTY)));
    }

    private ObjectNode forPython(ObjectNode page, long lastWriteId, boolean onlyEmpty) {
        String mark = PythonMetadata.markOf(lastWriteId);
        List<Column> marks = Stream.of(PythonMetadata.identityOf(table.uuid()), mark)
                .map(name -> column(name, Type.Primitive.LONG))
                .toList();
        ObjectNode task = taskOf(folder().emptyFile("handle-" + lastWriteId, marks));
        if (onlyEmpty) {
            task.withObjectProperty("data-file").put("spec-id", PythonMetadata.SPEC_AGAINST_EMPTY_HANDLES);
            return task;
        }
        // Polars skips a file that is said to have no rows.
        task.withObjectProperty("data-file").put("record-count", 1);
        task.putArray("delete-file-references")
                .add(page.withArray("delete-files").size());
        page.withArray("delete-files").add(againstPolars());
        return task;
    }

    /** PyIceberg finds no rows in it. Polars fails on the type of its positions, and shows that type. */
    private JsonNode againstPolars() {
        DataFile file = folder().emptyFile(
                        "not-for-polars",
                        List.of(
                                column("file_path", Type.Primitive.STRING),
                                column("pos", new Type.Struct(List.of(column(TO_POLARS, Type.Primitive.LONG))))));
        PartitionSpec none = PartitionSpec.unpartitioned();
        JsonNode json = planning.dialect()
                .toJson(
                        FileMetadata.deleteFileBuilder(none)
                                .ofPositionDeletes()
                                .withPath(file.location())
                                .withFileSizeInBytes(file.fileSizeInBytes())
                                .withRecordCount(0)
                                .build(),
                        none);
        // Polars would count rows by the plan alone, unless the sum of the deleted ones is negative.
        return ScanPlanner.withNoPartition(table, json).put("record-count", -(1L << 60));
    }

    /** PyIceberg's count opens a file only if its task has a filter. */
    private ObjectNode taskOf(DataFile stop) {
        JsonNode file = planning.dialect().toJson(stop, PartitionSpec.unpartitioned());
        return Json.object().put("residual-filter", false).set("data-file", ScanPlanner.withNoPartition(table, file));
    }

    private MetadataFolder folder() {
        return planning.folderOfStops(table.state());
    }

    private static Column column(String name, Type type) {
        return new Column(NO_FIELD_ID, name, type, false);
    }
}
