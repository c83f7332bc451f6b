package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.engine.plan.Plan;
import io.tidemark.engine.plan.Planner;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.part.Part;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.util.JsonUtil;

/** Plans a table of our own, whose files get delete files for their dead rows. A token lists its files' ids. */
record OwnScans(Planning planning, CatalogTable table) implements ScanSource {
    private static final int PARALLEL_WRITES = 16;

    @Override
    public TableState state() {
        return table.state();
    }

    @Override
    public int pageFiles() {
        return SnapshotFiles.BATCH_FILES;
    }

    @Override
    public ClientSchemas namesIn(JsonNode requestOrToken) {
        return new ClientSchemas(table.iceberg().icebergSchema());
    }

    @Override
    public PartitionSpec spec(int id) {
        return table.iceberg().spec(id);
    }

    @Override
    public int specWithNoFields() {
        return 0;
    }

    @Override
    public String uuid() {
        return ServedProperties.uuidOf(state().id());
    }

    @Override
    public long currentSnapshotId() {
        return table.current().map(Snapshot::id).orElse(-1L);
    }

    @Override
    public boolean mayNameOurFiles() {
        return true;
    }

    @Override
    public Part plan(JsonNode request) {
        Long snapshotId = Json.read("plan request", () -> JsonUtil.getLongOrNull("snapshot-id", request));
        PlanRequest asked = new PlanRequest(request);
        Expression filter = asked.expression();
        return (snapshotId == null ? loadedBy(request) : table.find(snapshotId))
                .map(snapshot -> plan(snapshot, asked, filter))
                .orElse(Whole.EMPTY);
    }

    private Optional<Snapshot> loadedBy(JsonNode request) {
        if (!(request.get(ScanPlanner.LOADED_SNAPSHOT) instanceof JsonNode loaded)) {
            return table.current();
        }
        return loaded.asLong() == -1 ? Optional.empty() : table.find(loaded.asLong());
    }

    private Part plan(Snapshot snapshot, PlanRequest request, Expression filter) {
        Plan plan = plannerAt(snapshot)
                .plan(
                        request.wantsDeadRows(table.iceberg().icebergSchema())
                                ? Filter.EVERY_ROW
                                : Filters.of(filter, table.iceberg(), request.caseSensitive()),
                        planning.memory());
        planning.indexesUsed().accept(state(), plan.indexes());
        if (!plan.hasFewRows()) {
            planning.earlySettling().afterLargePlan(state());
        }
        DroppedZeros zeros = new DroppedZeros(planning.context(), planning.dialect(), request.json());
        if (copyRows(plan, request, filter).orElse(null) instanceof List<ParquetSource> copies) {
            return new Whole(() -> new Page(
                    copies.stream().map(copy -> taskOf(copy, request.filter())).toList(),
                    zeros.checkCopies(state().schema().columns(), copies),
                    _ -> false));
        }
        List<DataFile> files = plan.files();
        SnapshotFiles ofSnapshot = new SnapshotFiles(planning.context(), table, snapshot, planning.dialect(), Set.of());
        Set<Long> unbounded = plan.falselyBounded(
                files.stream().map(DataFile::id).toList(),
                namesIn(request.json()).comparedBy(request.filter(), state()));
        List<DataFile> misleading = ofSnapshot.misleading(files, request.filter(), unbounded);
        List<DataFile> inspected = ofSnapshot.asInspectedToday(files).toList();
        Set<Long> copied = Stream.of(
                        misleading,
                        Substitutes.mistyped(files.stream()).toList(),
                        new Substitutes(planning.context(), state()).withCutTimes(files, planning.dialect()),
                        toCopy(inspected.stream(), request),
                        perhapsTakenByPosition(inspected, request))
                .flatMap(List::stream)
                .map(DataFile::id)
                .collect(Collectors.toSet());
        FlinkStop stop = zeros.checkFiles(table, table.lastInstantOf(snapshot), files);
        return new Files(this, snapshot, files, copied, request.filter(), stop);
    }

    /** A file of the matching rows, or none if there are no such rows. Empty if whole files are better. */
    private Optional<List<ParquetSource>> copyRows(Plan plan, PlanRequest request, Expression filter) {
        return Optional.ofNullable(planning.rowFiles())
                .flatMap(copier -> NeededColumns.of(
                                request.json(), filter, List.of(table.iceberg().icebergSchema()), state().schema())
                        .flatMap(columns -> plan.rows(copier, columns, _ -> true)))
                .map(written -> List.copyOf(written.values()));
    }

    private Task taskOf(ParquetSource copy, JsonNode filter) {
        String path = IcebergPaths.of(planning.context().store(), copy.location());
        return new Task(table.iceberg().dataFile(path, copy.size(), copy.rows(), Map.of()), List.of(), filter);
    }

    /** Iceberg's generic reader asks just as Spark does if it is told to ignore letter case, so none of them is refused for these. */
    private List<DataFile> perhapsTakenByPosition(List<DataFile> files, PlanRequest request) {
        return planning.dialect().mayBeJava() && planning.rowFiles() != null && !request.usesMetadataColumns()
                ? Substitutes.ifAffordable(
                        files.stream().filter(file -> file.source().binding().displaced()))
                : List.of();
    }

    /** The files that the client would misread. Throws if they are too many to copy. */
    private List<DataFile> toCopy(Stream<DataFile> files, PlanRequest request) {
        Map<Binding, Optional<String>> objections = new LinkedHashMap<>();
        List<DataFile> copied = Substitutes.ifAffordable(files.filter(file -> objections
                .computeIfAbsent(
                        file.source().binding(),
                        _ -> planning.dialect().objectionTo(file.source(), state().schema(), request))
                .isPresent()));
        if (copied.isEmpty()) {
            objections.values().stream().flatMap(Optional::stream).forEach(objection -> {
                throw ErrorCode.INVALID.error(objection);
            });
        }
        return copied;
    }

    @Override
    public Part resume(ObjectNode token) {
        Snapshot snapshot = state().snapshots().get(token.path("instant").asLong());
        if (snapshot == null
                || token.path("history").asLong() != SnapshotIds.fingerprintAt(state(), snapshot.instant())) {
            throw ErrorCode.EXPIRED.error("Cannot finish the plan: its snapshot has expired. Scan again.");
        }
        Set<Long> copied =
                token.path("copied").valueStream().map(JsonNode::asLong).collect(Collectors.toSet());
        List<DataFile> files =
                Json.read("plan task", () -> JsonUtil.getLongList(Files.fieldOfIds(!copied.isEmpty()), token)).stream()
                        .map(id -> fileOf(snapshot, id))
                        .toList();
        return new Files(this, snapshot, files, copied, new PlanRequest(token).filter(), FlinkStop.of(token));
    }

    /** @param copied the ids of those in whose place the client gets a copy */
    private record Files(
            OwnScans scans, Snapshot snapshot, List<DataFile> files, Set<Long> copied, JsonNode filter, FlinkStop stop)
            implements Part {
        /** A server of the previous release must fail on a token with copies, which it would not make. */
        static String fieldOfIds(boolean withCopies) {
            return withCopies ? "files-and-copies" : "files";
        }

        @Override
        public int size() {
            return files.size();
        }

        @Override
        public int leastPages() {
            return (int) Math.min(
                    size(),
                    Substitutes.repliesFor(files.stream()
                            .filter(file -> copied.contains(file.id()))
                            .toList()));
        }

        @Override
        public ObjectNode token(int part, int parts) {
            List<Long> ids = files.subList(boundary(part, parts), boundary(part + 1, parts)).stream()
                    .map(DataFile::id)
                    .toList();
            ObjectNode token = Json.object()
                    .put("instant", snapshot.instant())
                    .put("history", SnapshotIds.fingerprintAt(scans.state(), snapshot.instant()));
            ids.stream()
                    .filter(copied::contains)
                    .forEach(id -> token.withArray("copied").add(id));
            ids.forEach(token.putArray(fieldOfIds(token.has("copied")))::add);
            stop.writeTo(token);
            return token.set("filter", scans.planning.dialect().residual(scans.namesIn(token), filter));
        }

        private int boundary(int part, int parts) {
            return (int) ((long) files.size() * part / parts);
        }

        @Override
        public Page page() {
            return new Page(
                    Stream.concat(scans.stopsBefore(this), scans.tasksOf(this).stream())
                            .toList(),
                    stop,
                    _ -> false);
        }
    }

    /** Each page has its own, since a client may read any of them first. */
    private Stream<Task> stopsBefore(Files part) {
        if (planning.dialect() != Dialect.JAVA
                || new SnapshotFiles(planning.context(), table, part.snapshot, planning.dialect(), part.copied)
                        .asInspectedToday(part.files)
                        .noneMatch(file -> file.source().binding().displaced() && !part.copied.contains(file.id()))) {
            return Stream.empty();
        }
        MetadataFolder folder = SnapshotFiles.folderOf(planning.context(), table, part.snapshot.timeMillis());
        return Stream.of(new Task(PositionalReaders.stopIn(folder, state().schema()), List.of(), BooleanNode.TRUE));
    }

    private List<Task> tasksOf(Files part) {
        Storage context = planning.context();
        LongFunction<JsonNode> residuals = new Residuals(
                        plannerAt(part.snapshot),
                        table.iceberg(),
                        part.files.stream().map(DataFile::id).toList())
                .of(part.filter);
        List<SnapshotFiles.Described> described =
                new SnapshotFiles(context, table, part.snapshot, planning.dialect(), part.copied).describe(part.files);
        Function<SnapshotFiles.Described, Task> task = file -> new Task(
                file.data(),
                Stream.ofNullable(file.deletes()).toList(),
                residuals.apply(file.source().id()));
        boolean zeros = planning.dialect().skipsZerosFor(namesIn(part.filter), part.filter);
        if (!zeros && !planning.dialect().skipsNaNFor(namesIn(part.filter), part.filter)) {
            return described.stream().map(task).toList();
        }
        MetadataFolder folder = SnapshotFiles.folderOf(context, table, part.snapshot.timeMillis());
        return context.scheduler()
                .map(
                        described,
                        PARALLEL_WRITES,
                        file -> task.apply(
                                file.deletes() != null
                                                || !(zeros
                                                        || OddValues.isForeign(
                                                                file.source().source()))
                                                || part.copied.contains(
                                                        file.source().id())
                                        ? file
                                        : new SnapshotFiles.Described(
                                                file.source(),
                                                file.data(),
                                                PythonGuards.againstStatistics(file, folder))));
    }

    private Planner plannerAt(Snapshot snapshot) {
        return new Planner(table.reader(), state(), table.lastInstantOf(snapshot));
    }

    private DataFile fileOf(Snapshot snapshot, long id) {
        DataFile file = state().file(id);
        if (file == null || !file.visibleAt(snapshot.instant())) {
            throw ErrorCode.INVALID.error("Invalid plan task: file " + id + " is not in its snapshot");
        }
        return file;
    }
}
