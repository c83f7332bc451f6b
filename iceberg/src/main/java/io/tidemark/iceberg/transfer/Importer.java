package io.tidemark.iceberg.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.FreeName;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.engine.commit.SharedInspection;
import io.tidemark.engine.imports.FirstImportKeys;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.KeyProperty;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.write.TableHeaders;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/** Makes a table of existing files, which it inspects and never copies. It appears whole, or not at all. */
public final class Importer {
    static final int PARALLEL_READS = 32;

    private final NodeContext context;
    private final Server server;
    private final ImportPolicy policy;

    public Importer(NodeContext context, Server server, ImportPolicy policy) {
        this.context = context;
        this.server = server;
        this.policy = policy;
    }

    /** @param repeated an earlier request with this id made the table */
    public record Imported(long instant, boolean repeated, boolean uncheckedKeys) {
        public JsonNode json() {
            ObjectNode reply = Json.object().put("instant", instant);
            if (uncheckedKeys) {
                reply.put("unchecked_keys", true);
            }
            return repeated ? reply.put("repeated", true) : reply;
        }
    }

    public Imported run(ImportRequest request, Caller caller) {
        return run(request, List.of(), caller);
    }

    /** @param indexes are planned before the table appears */
    public Imported run(ImportRequest request, List<IndexPlanned> indexes, Caller caller) {
        try {
            FooterSteps footers = new FooterSteps(context, policy, request.table());
            TableState state = server.createOnce(
                    request.table(), caller, () -> forOneImport().create(request, indexes, caller, footers));
            footers.delete();
            return new Imported(
                    state.snapshots().isEmpty()
                            ? state.instant()
                            : state.snapshots().firstKey(),
                    false,
                    DistinctKeys.areInDoubt(state));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXISTS || !(request.requestId() instanceof String id)) {
                throw e;
            }
            TableState table = server.findTable(request.table()).orElseThrow(() -> e);
            return new Imported(
                    new PastRequests(context, table).instantOf(id).orElseThrow(() -> e),
                    true,
                    DistinctKeys.areInDoubt(table));
        }
    }

    private Importer forOneImport() {
        return new Importer(context.during(TakeIn.of(context.store())), server, policy);
    }

    private TableState create(ImportRequest asked, List<IndexPlanned> indexes, Caller caller, FooterSteps footers) {
        Names.check("table", asked.table());
        FreeName vacancy = server.vacancy(asked.table(), caller);
        String id = vacancy.newId();
        FileRoom room = server.fileRoom();
        Map<String, List<String>> listed = asked.ofIceberg()
                ? Map.of()
                : filesOfEach(asked.sources().stream().distinct().toList());
        List<String> files = listed.values().stream().flatMap(List::stream).toList();
        ImportRequest request = asked.having(files);
        if (request.ofIceberg()) {
            if (request.upsert()) {
                throw ErrorCode.INVALID.error("Cannot import an Iceberg table with upsert: its rows have no order");
            }
            ForeignTable foreign = read(request, () -> new IcebergSource(context, policy).read(request.source(), room));
            List<String> live =
                    foreign.files().stream().map(ForeignTable.File::location).toList();
            room.require(live);
            return room.during(FileRoom.weightOf(live), () -> {
                if (!live.isEmpty()) {
                    footers.read(
                            context, server.board(), id, live, NewPartitions.parallelFooters(context, live.getFirst()));
                }
                return create(request, indexes, vacancy, id, foreign);
            });
        }
        room.require(files);
        return room.during(
                FileRoom.weightOf(files),
                () -> create(
                        request,
                        indexes,
                        vacancy,
                        id,
                        read(
                                request,
                                () -> new FolderSource(context, policy, server.levelOfNewTables())
                                        .read(footers, server.board(), id, listed))));
    }

    private Map<String, List<String>> filesOfEach(List<String> places) {
        List<List<String>> files =
                context.scheduler().map(places, PARALLEL_READS, new NewPartitions(context, server, policy)::filesAt);
        Map<String, List<String>> listed = new LinkedHashMap<>();
        for (int i = 0; i < places.size(); i++) {
            listed.put(places.get(i), files.get(i));
        }
        return listed;
    }

    private TableState create(
            ImportRequest request, List<IndexPlanned> indexes, FreeName vacancy, String id, ForeignTable foreign) {
        Map<String, String> requested = new HashMap<>(request.properties());
        Map<String, String> found = new HashMap<>(foreign.properties());
        if (found.remove(ServedProperties.LATEST_BY) instanceof String latestBy) {
            requested.putIfAbsent(ServedProperties.LATEST_BY, latestBy);
        }
        if (found.remove(ServedProperties.KEY) instanceof String key
                && !requested.containsKey(ServedProperties.KEY)
                && isStillTheKey(KeyProperty.namesIn(key), foreign.schema())) {
            requested.put(ServedProperties.KEY, key);
        }
        TableHeader plain = TableHeaders.of(id, request.table(), foreign.schema(), foreign.lastColumnId(), requested);
        String pathColumns = PathColumns.adding(
                "", foreign.files().stream().map(ForeignTable.File::binding).distinct());
        TableHeader header = plain.withProperties(plain.properties()
                .plusAll(found)
                .plusAll(pathColumns.isEmpty() ? Map.of() : Map.of(PathColumns.PROPERTY, pathColumns)));
        if (request.ofIceberg() && !pathColumns.isEmpty()) {
            header = header.withProperties(header.properties()
                    .plusAll(InputProperties.declaring(header, header.schema().columns())));
        }
        List<Command> planning = CreateIndex.ofNewTable(indexes, header.atLevel(server.levelOfNewTables()));
        if (foreign.files().isEmpty()) {
            return server.createTable(vacancy, header, planning);
        }
        List<ParquetSource> sources = inspect(header, foreign.files());
        if (header.schema().ranked()
                && foreign.files().stream().anyMatch(file -> !file.deleted().isEmpty())) {
            throw ErrorCode.INVALID.error(
                    "Cannot import a table that has delete files into one with latest_by. Compact it first,"
                            + " or if it is an export, make that again without --in-place.");
        }
        boolean distinct = !request.upsert()
                && !header.schema().ranked()
                && keysAreDistinct(request, header, sources, foreign.files());
        Commit commit = new Commit(
                Objects.requireNonNullElse(request.requestId(), "import-" + header.id()),
                List.of(),
                List.of(),
                request.upsert(),
                catalogFiles(header, sources, foreign.files()),
                true);
        return server.createTable(
                vacancy,
                distinct ? header.noting(HeaderNote.DISTINCT_KEYS, true) : header,
                Stream.concat(Stream.of(commit), planning.stream()).toList());
    }

    /** Identifier fields have no order, and cannot be floating-point. If they were changed or removed since an export, that holds. */
    private static boolean isStillTheKey(List<String> key, Description schema) {
        if (!schema.identifiers().isEmpty()) {
            return Set.copyOf(schema.identifiers()).equals(Set.copyOf(key));
        }
        List<Column> columns = schema.columns().stream()
                .filter(column -> key.contains(column.name()))
                .toList();
        if (columns.size() < Set.copyOf(key).size()) {
            throw ErrorCode.INVALID.error(
                    "Cannot tell the table's key: its property " + ServedProperties.KEY + " is " + KeyProperty.of(key)
                            + ", and it no longer has such columns. Give --key, or remove that property.");
        }
        return columns.stream().anyMatch(IcebergSchemas::floating);
    }

    /** False if they are not checked. Iceberg does not enforce its identifier fields, so a table that breaks them is taken too. */
    private boolean keysAreDistinct(
            ImportRequest request, TableHeader table, List<ParquetSource> sources, List<ForeignTable.File> files) {
        FirstImportKeys keys = new FirstImportKeys(context, table.schema(), sources);
        if (!keys.areQuickToCheck()) {
            return false;
        }
        Optional<FirstImportKeys.Duplicate> duplicate =
                keys.firstDuplicate((file, row) -> files.get(file).deleted().contains(row));
        if (duplicate.isPresent() && request.properties().containsKey(ServedProperties.KEY)) {
            throw request.ofIceberg()
                    ? duplicate
                            .get()
                            .refuse("Remove the duplicates from that table, or choose a key that tells the rows apart.")
                    : duplicate.get().refuse();
        }
        return duplicate.isEmpty();
    }

    private static ForeignTable read(ImportRequest request, Supplier<ForeignTable> source) {
        try {
            return Json.read("table at " + request.source(), source::get);
        } catch (DamagedObjectException e) {
            throw ErrorCode.INVALID.error(e.getMessage(), e);
        }
    }

    private List<ParquetSource> inspect(TableHeader table, List<ForeignTable.File> files) {
        List<ParquetSource> sources = new SharedInspection(context, server.board(), table.id(), table.schema())
                .inspect(
                        files.stream()
                                .map(file -> new SharedInspection.Offer(file.location(), file.binding()))
                                .toList(),
                        NewPartitions.parallelFooters(context, files.getFirst().location()));
        for (int i = 0; i < files.size(); i++) {
            ForeignTable.File file = files.get(i);
            if (!file.deleted().isEmpty()
                    && Integer.toUnsignedLong(file.deleted().last())
                            >= sources.get(i).rows()) {
                throw ErrorCode.INVALID.error(
                        "Cannot import " + file.location() + ": a delete names a row that it does not have");
            }
        }
        return sources;
    }

    private CatalogFiles catalogFiles(TableHeader table, List<ParquetSource> sources, List<ForeignTable.File> files) {
        CatalogFiles.Deleted deleted = storeVectors(table, files);
        // An incremental reader would take an append's rows without its deletes.
        SnapshotTerms terms = deleted == null
                ? SnapshotTerms.NONE
                : new SnapshotTerms(0, Map.of("operation", DataOperations.OVERWRITE), null);
        return new CatalogFiles(table.id(), sources, deleted, terms);
    }

    private CatalogFiles.@Nullable Deleted storeVectors(TableHeader table, List<ForeignTable.File> files) {
        UploadName upload = new UploadName(1, context.scheduler().uniqueName());
        VectorPack pack = new VectorPack(new TablePaths(table.id()).upload(upload, "vectors"));
        Map<Integer, VectorRef> vectors = new TreeMap<>();
        for (int i = 0; i < files.size(); i++) {
            if (!files.get(i).deleted().isEmpty()) {
                // They were dead at the table's first instant.
                DeletionVector dead = DeletionVector.of(files.get(i).deleted(), 1);
                vectors.put(i, new VectorRef(pack.add(dead), dead.size()));
            }
        }
        if (vectors.isEmpty()) {
            return null;
        }
        pack.write(context.store());
        return new CatalogFiles.Deleted(upload, vectors);
    }
}
