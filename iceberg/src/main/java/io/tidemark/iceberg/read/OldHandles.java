package io.tidemark.iceberg.read;

import static io.tidemark.format.parquet.write.StoredTypes.NO_FIELD_ID;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;

/**
 * Owns the rule that a plan which names no snapshot is read only by a handle with the planned rows. All handles of a session
 * send the same request, so where they may mean different things, the plan has something on which the others fail.
 *
 * <p>For PyIceberg that is a file of no rows, whose columns have names that only such a handle's mapping knows. Polars uses
 * nothing by which two handles differ, so it is stopped through each, unless the older ones are empty. For Java it is a delete
 * file that no task uses, under a spec that only such a handle has.
 */
public final class OldHandles {
    /** Who else may have sent a session's request, beside a handle of the newest rows that it has loaded. */
    public enum Others {
        /** A scan that PyIceberg made before its handle committed. Polars makes its scans at each query. */
        SCANS,
        EMPTY_HANDLES,
        HANDLES
    }

    /** An older server's load lacks the specs of {@link #marked}. */
    public static final int LEVEL_FOR_JAVA = 7;

    private static final String DOUBTED_WRITE = "doubted-write-id";
    private static final String ONLY_EMPTY = "older-handles-are-empty";
    private static final String ONLY_SCANS = "only-scans-are-older";
    private static final String REMADE = "table-was-made-again";
    private static final String UNMARKED = "handles-may-be-unmarked";
    private static final String OF_A_HANDLE = "sent-by-a-handle";

    private static final String TO_POLARS = "this handle may be out of date, so pass"
            + " snapshot_id=table.current_snapshot().snapshot_id to scan_iceberg, or use a new catalog object";

    private final Planning planning;
    private final ScanSource table;

    OldHandles(Planning planning, ScanSource table) {
        this.planning = planning;
        this.table = table;
    }

    /**
     * Lets a Java client's handle pass the plans of its own rows.
     *
     * @param remade its session may have loaded an earlier table of its name
     */
    public static JsonNode marked(JsonNode metadata, boolean remade) {
        String uuid = metadata.path("table-uuid").asText();
        ObjectNode marked = Json.object().setAll((ObjectNode) metadata);
        ArrayNode specs = marked.putArray("partition-specs");
        metadata.path("partition-specs").forEach(specs::add);
        IntStream.concat(
                        PythonMetadata.idsOfRowsIn(metadata).mapToInt(id -> specOf(uuid, id)),
                        IntStream.of(specOf(uuid)).filter(_ -> remade))
                .distinct()
                .forEach(id -> specs.addObject().put("spec-id", id).putArray("fields"));
        return marked;
    }

    /** Far above a table's own ids, and below that of {@link HiddenPartitions}. */
    private static int specOf(String tableUuid) {
        return (1 << 30) + (tableUuid.hashCode() >>> 3);
    }

    private static int specOf(String tableUuid, long lastWriteId) {
        return (1 << 30) + Math.floorMod(tableUuid.hashCode() + Long.hashCode(lastWriteId), 1 << 29);
    }

    /** Notes in a request that it may come from a reader whose last write is another. */
    public static void doubtWrite(ObjectNode request, long lastWriteId, Others others) {
        request.put(DOUBTED_WRITE, lastWriteId);
        if (others != Others.HANDLES) {
            request.put(others == Others.SCANS ? ONLY_SCANS : ONLY_EMPTY, true);
        }
    }

    /** Notes in a request that its session has loaded an earlier table of this name. */
    public static void doubtTable(ObjectNode request) {
        request.put(REMADE, true);
    }

    /** Notes in a request that the cluster is below {@link #LEVEL_FOR_JAVA}. */
    public static void expectUnmarked(ObjectNode request) {
        request.put(UNMARKED, true);
    }

    /** Notes in a request that it comes from a library, though that has not named itself. Any other means the latest snapshot. */
    public static void expectAHandle(ObjectNode request) {
        request.put(OF_A_HANDLE, true);
    }

    /** What each page of this request's plan must know. Throws if old handles cannot be stopped otherwise. */
    ObjectNode doubtsOf(JsonNode request) {
        Dialect dialect = planning.dialect();
        ObjectNode doubts = Json.object();
        if (request.hasNonNull("snapshot-id")) {
            return doubts;
        }
        if (dialect == Dialect.JAVA && request.has(UNMARKED)) {
            if (request.has(REMADE)) {
                doubtTable(doubts);
            }
        } else if (request.has(DOUBTED_WRITE)) {
            doubtWrite(doubts, request.get(DOUBTED_WRITE).asLong(), othersIn(request));
        } else if ((dialect != Dialect.UNKNOWN || request.has(OF_A_HANDLE))
                && !request.has(ScanPlanner.LOADED_SNAPSHOT)) {
            // Its cookies were lost, so it may have loaded anything.
            doubtWrite(doubts, table.currentSnapshotId(), Others.HANDLES);
        }
        if (!doubts.isEmpty() && (dialect == Dialect.UNKNOWN || (dialect.isPython() && !table.mayNameOurFiles()))) {
            throw ErrorCode.INVALID.error("Cannot plan a scan of table '"
                    + table.state().name()
                    + "' that names no snapshot: this catalog object may have loaded the table in several states, and the"
                    + " request does not say which is meant. Pass snapshot_id=table.current_snapshot().snapshot_id, or"
                    + (request.has(ScanPlanner.LOADED_SNAPSHOT)
                            ? " use a new catalog object."
                            : " let its cookies reach the server."));
        }
        return doubts;
    }

    private Others othersIn(JsonNode request) {
        if (request.has(ONLY_SCANS)) {
            return Others.SCANS;
        }
        return request.has(ONLY_EMPTY) && table.state().following() == null && selectsAFlatColumn(request)
                ? Others.EMPTY_HANDLES
                : Others.HANDLES;
    }

    /** Polars looks only at the partitions of the columns that it selects. Every handle has the first column. */
    private boolean selectsAFlatColumn(JsonNode request) {
        PlanRequest asked = new PlanRequest(request);
        return table.state().schema().columns().stream()
                .limit(request.hasNonNull("select") ? Long.MAX_VALUE : 1)
                .anyMatch(column -> !column.type().nested() && asked.selects(column.name()));
    }

    static ObjectNode doubtsIn(ObjectNode token) {
        return token.deepCopy().retain(DOUBTED_WRITE, ONLY_EMPTY, ONLY_SCANS, REMADE);
    }

    void addStops(ObjectNode page, JsonNode doubts) {
        if (doubts.has(REMADE)) {
            addSpec(page, specOf(table.uuid()));
        } else if (doubts.get(DOUBTED_WRITE) instanceof JsonNode write) {
            if (planning.dialect() == Dialect.JAVA) {
                addSpec(page, specOf(table.uuid(), write.asLong()));
            } else {
                // At both ends of the page, since a reader of the first or the last few rows opens no other files.
                ObjectNode stop = forPython(page, write.asLong(), doubts);
                page.withArray("file-scan-tasks").insert(0, stop).add(stop);
            }
        }
    }

    /** Java looks up the spec of each delete file as it parses a page, but takes none in a page with no task. */
    private void addSpec(ObjectNode page, int specId) {
        page.withArray("delete-files").add(deletesOf("never-opened.parquet", 0).put("spec-id", specId));
        if (page.withArray("file-scan-tasks").isEmpty()) {
            page.withArray("file-scan-tasks").add(taskOf(fileOfNoRows()));
        }
    }

    /** A file of no bytes gets no split, so no reader looks for it. */
    private DataFile fileOfNoRows() {
        List<Column> columns = table.state().schema().columns();
        return table.mayNameOurFiles()
                ? folder().emptyFile("handle-" + MetadataFolder.digestOf(columns), columns)
                : DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath("no-rows.parquet")
                        .withFileSizeInBytes(0)
                        .withRecordCount(0)
                        .build();
    }

    private ObjectNode forPython(ObjectNode page, long lastWriteId, JsonNode doubts) {
        String mark = PythonMetadata.markOf(lastWriteId);
        List<Column> marks = Stream.of(PythonMetadata.identityOf(table.uuid()), mark)
                .map(name -> column(name, Type.Primitive.LONG))
                .toList();
        ObjectNode task = taskOf(folder().emptyFile("handle-" + lastWriteId, marks));
        if (doubts.has(ONLY_SCANS)) {
            return task;
        }
        if (doubts.has(ONLY_EMPTY)) {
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
        // Polars would count rows by the plan alone, unless the sum of the deleted ones is negative.
        return deletesOf(file.location(), file.fileSizeInBytes()).put("record-count", -(1L << 60));
    }

    private ObjectNode deletesOf(String path, long bytes) {
        PartitionSpec none = PartitionSpec.unpartitioned();
        JsonNode json = planning.dialect()
                .toJson(
                        FileMetadata.deleteFileBuilder(none)
                                .ofPositionDeletes()
                                .withPath(path)
                                .withFileSizeInBytes(bytes)
                                .withRecordCount(0)
                                .build(),
                        none);
        return ScanPlanner.withNoPartition(table, json);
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
