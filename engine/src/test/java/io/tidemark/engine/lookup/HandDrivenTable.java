package io.tidemark.engine.lookup;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.compaction.Compactor;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Task;
import io.tidemark.engine.verify.Survey;
import io.tidemark.engine.verify.Surveyors;
import io.tidemark.engine.verify.TakeSurvey;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Prefetch;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunMerger;
import io.tidemark.format.run.RunUse;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.RangeMerged;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.change.RunsMerged;
import io.tidemark.timeline.change.SegmentCut;
import io.tidemark.timeline.change.ShardsDamaged;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A keyed table whose every step a test takes itself, on the real state machine and formats, beside a plain model. */
final class HandDrivenTable implements TableSource, AutoCloseable {
    final SystemScheduler scheduler = new SystemScheduler();
    final MemoryStore store = new MemoryStore();
    final NodeContext context = contextWithCache(0);
    final Schema schema = Schemas.create(
            List.of(
                    new ColumnDefinition("id", "string", true),
                    new ColumnDefinition("postcode", "string", false),
                    new ColumnDefinition("version", "long", false)),
            List.of("id"));
    final TableReader reader = new TableReader(context, this);

    boolean hasWorkers;
    /** As for large runs, which are not discarded. */
    boolean rebuildsShards;
    /** Null for a table that does not settle on request. */
    @Nullable
    Runnable onRequestToSettle;

    long taskRows = Settings.DEFAULT.taskRows();
    final AtomicLong surveyBytes = new AtomicLong();
    final AtomicInteger looksBeforeWorkersCome = new AtomicInteger();
    final AtomicInteger surveysOnWorkers = new AtomicInteger();

    private final TreeMap<Long, Map<Object, List<Object>>> model = new TreeMap<>(Map.of(0L, Map.of()));
    private final Set<String> written = new HashSet<>();
    private volatile TableState state = TableState.UNBORN;

    /** Rows to write, or rows whose keys to delete. */
    record Batch(List<Object[]> rows, boolean deletes) {}

    HandDrivenTable() {
        apply(new TableCreated(new TableHeader("t", "t", schema, Retention.DEFAULT, false)));
        createIndex("by_id", "id");
        createIndex("by_postcode", "postcode");
    }

    NodeContext contextWithCache(long bytes) {
        return new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, bytes),
                (url, message, timeout) -> message,
                new io.micrometer.core.instrument.simple.SimpleMeterRegistry(),
                Settings.DEFAULT);
    }

    @Override
    public TableState fresh() {
        return state;
    }

    @Override
    public boolean settle(long instant, boolean atAnyCost) {
        if (onRequestToSettle != null) {
            onRequestToSettle.run();
        }
        return onRequestToSettle != null;
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        state.index(indexId).coverage().runs().values().stream()
                .filter(stored -> IndexTasks.holds(stored.run(), location))
                .forEach(stored -> apply(
                        rebuildsShards
                                ? new ShardsDamaged(indexId, stored.id(), List.of(location))
                                : new RunDiscarded(indexId, stored.id())));
    }

    /** Sends each survey and its result through their encoding, as a board would. */
    @Override
    public Surveyors surveyors(TableState now) {
        return !hasWorkers
                ? null
                : new Surveyors() {
                    @Override
                    public int slots() {
                        return looksBeforeWorkersCome.getAndDecrement() > 0 ? 0 : 1;
                    }

                    @Override
                    public long taskRows() {
                        return taskRows;
                    }

                    @Override
                    public Slice share(byte[] bytes) {
                        String location = newLocation();
                        store.put(location, bytes);
                        return new Slice(location, 0, bytes.length);
                    }

                    @Override
                    public <R> R take(Survey<R> survey) {
                        surveysOnWorkers.incrementAndGet();
                        byte[] task = Smile.write(new TakeSurvey<>(survey));
                        Result result =
                                Result.of(() -> Smile.read(task, Task.class).run(context));
                        surveyBytes.addAndGet(task.length + result.value().length);
                        return result.get(survey.resultType());
                    }
                };
    }

    @Override
    public void close() {
        scheduler.close();
    }

    List<List<Object>> modelAt(long instant) {
        return List.copyOf(model.floorEntry(instant).getValue().values());
    }

    long upsert(Object[]... rows) {
        return commit(List.of(new Batch(List.of(rows), false)), true);
    }

    long commit(List<Batch> batches, boolean withEntries) {
        Map<Object, List<Object>> rows = new HashMap<>(model.lastEntry().getValue());
        List<Part> parts = new ArrayList<>();
        for (Batch batch : batches) {
            batch.rows()
                    .forEach(row -> rows.compute(row[0], (key, old) -> batch.deletes() ? null : Arrays.asList(row)));
            ParquetSource data = batch.deletes() ? null : writeFile(batch.rows());
            parts.add(new Part(data, writeKeys(batch.rows()), data != null && withEntries ? entries(data) : Map.of()));
        }
        model.put(apply(new Committed(claim(), parts, false)), rows);
        return state.instant();
    }

    /** The model knows nothing of these rows. */
    void firstImport(List<Object[]> rows, List<Object[]> rowsToIndex) {
        apply(new Committed(claim(), List.of(new Part(writeFile(rows), null, entries(writeFile(rowsToIndex)))), true));
    }

    /** The same in many files, whose entries are those of the rows that {@code rowsToIndex} gives for each number. */
    void firstImport(List<List<Object[]>> files, IntFunction<List<Object[]>> rowsToIndex) {
        List<Part> parts = IntStream.range(0, files.size())
                .mapToObj(i -> new Part(writeFile(files.get(i)), null, entries(writeFile(rowsToIndex.apply(i)))))
                .toList();
        apply(new Committed(claim(), parts, true));
    }

    /** A file whose columns have other types, as debt. The model knows nothing of it. */
    void upsertStoredAs(List<Column> columns, List<Object[]> rows) {
        apply(new Committed(claim(), List.of(new Part(writeFile(columns, rows), writeKeys(rows), Map.of())), false));
    }

    /** Stands in for a hash collision. The model knows nothing of it. */
    void upsertIndexedAs(Object[] row, Object[] other) {
        List<Object[]> rows = List.<Object[]>of(row);
        Part part = new Part(writeFile(rows), writeKeys(rows), entries(writeFile(List.<Object[]>of(other))));
        apply(new Committed(claim(), List.of(part), false));
    }

    /** Logs a delete in doubt for every row and every later part, as if each had a key with the row's hash. */
    void settle() {
        long pin = apply(new PinTaken(Pin.Kind.LOG));
        KeySetReader keySets = Readers.of(context).keySets();
        DeleteLogWriter deletes = new DeleteLogWriter(store, this::newLocation);
        for (PartKeys part : state.tail().keysBetween(0, pin)) {
            List<DataFile> older = state.retainedFiles()
                    .filter(file -> file.compareWith(part) <= 0
                            || !state.tail().commits().containsKey(file.addedAt()))
                    .filter(file -> state.tail().log().settledThrough(file) < part.instant())
                    .toList();
            Map<KeyDigest, List<Integer>> writes = new HashMap<>();
            keySets.forEachKey(
                    part.keys(),
                    0,
                    part.keys().count(),
                    (position, bytes, start, end) -> writes.computeIfAbsent(
                                    KeyDigest.of(bytes, start, end), _ -> new ArrayList<>())
                            .add(position));
            KeyDigest anyKey = writes.keySet().iterator().next();
            for (DataFile file : older) {
                boolean own = file.compareWith(part) == 0;
                Readers.of(context).forEachKey(file, schema.keyColumns(), (position, bytes, start, end) -> {
                    KeyDigest key = KeyDigest.of(bytes, start, end);
                    KeyDigest killer = writes.containsKey(key) ? key : anyKey;
                    if (!own || writes.get(killer).getLast() > position) {
                        deletes.add(Address.of(file.id(), position), part.instant(), killer);
                    }
                });
            }
        }
        apply(new DeletesLogged(pin, pin, List.of(), deletes.finish()));
        apply(new PinEnded(pin));
    }

    /** Folds the deletes of these settled files, and returns them with their vectors. */
    private List<DataFile> fold(List<DataFile> files) {
        long pin = apply(new PinTaken(Pin.Kind.SETTLE));
        DeleteLog log = state.tail().log();
        List<DeletionVector> vectors =
                new Liveness(Readers.of(context), schema.keyColumns(), LoggedDeletes.of(log, files)).vectors(files);
        VectorPack pack = new VectorPack(newLocation());
        Map<Long, VectorRef> grown = new HashMap<>();
        for (int i = 0; i < files.size(); i++) {
            if (vectors.get(i).size() > 0) {
                grown.put(
                        files.get(i).id(),
                        new VectorRef(pack.add(vectors.get(i)), vectors.get(i).size()));
            }
        }
        pack.write(store);
        apply(new VectorsGrown(
                pin, log.through(), files.stream().map(DataFile::id).toList(), grown));
        apply(new PinEnded(pin));
        return files.stream().map(file -> state.file(file.id())).toList();
    }

    /** Rewrites the settled files, and lets something else happen between reading them and committing. */
    void compact(Runnable meanwhile) {
        long pin = apply(new PinTaken(Pin.Kind.COMPACT));
        long settled = state.tail().log().through();
        List<DataFile> inputs = fold(state.filesAt(pin)
                .filter(file -> state.tail().log().settledThrough(file) == settled
                        && state.tail().isPastOwnCommit(file))
                .toList());
        ParquetSource output =
                new Compactor(context).rewrite(schema, inputs, newLocation()).orElse(null);
        meanwhile.run();
        apply(new Compacted(
                pin,
                inputs.stream().map(DataFile::id).toList(),
                settled,
                output,
                output == null ? Map.of() : entries(output),
                null));
        apply(new PinEnded(pin));
    }

    void mergeRuns() {
        mergeRuns(1);
    }

    /** Into one run of about this many shards. */
    void mergeRuns(int ranges) {
        long pin = apply(new PinTaken(Pin.Kind.INDEX));
        for (Index index : state.indexes().values()) {
            List<Run> runs = index.coverage().runs().values().stream()
                    .map(stored -> stored.run().retaining(state::retains))
                    .toList();
            Layout layout = index.spec().layout();
            List<Shard> shards = MergePlan.ranges(runs, MergePlan.cuts(layout, runs, ranges)).stream()
                    .flatMap(range -> new RunMerger(store, Prefetch.NONE, scheduler, context.cache(), null)
                            .merge(layout, range, this::newLocation).stream())
                    .toList();
            apply(new RunsMerged(
                    pin, index.id(), List.copyOf(index.coverage().runs().keySet()), Run.merged(runs, shards)));
        }
        apply(new PinEnded(pin));
    }

    /** Moves the horizon, and deletes every object that the state no longer names. */
    void clean(long horizon) {
        List<Long> expired = state.retainedFiles()
                .filter(file -> file.removedAt() <= horizon)
                .map(DataFile::id)
                .toList();
        apply(new Cleaned(horizon, 0, expired, List.of()));
        Set<String> garbage = new HashSet<>(written);
        state.retainedFiles().forEach(file -> {
            garbage.remove(file.source().location());
            garbage.remove(file.vector() == null ? "" : file.vector().slice().location());
        });
        state.tail()
                .log()
                .shards()
                .forEach(shard -> garbage.remove(shard.slice().location()));
        state.tail()
                .commits()
                .values()
                .forEach(commit -> commit.parts()
                        .forEach(keys -> garbage.remove(keys.slice().location())));
        state.indexes()
                .values()
                .forEach(index -> index.coverage()
                        .runs()
                        .values()
                        .forEach(stored -> stored.run()
                                .shards()
                                .forEach(shard -> garbage.remove(shard.slice().location()))));
        store.delete(List.copyOf(garbage));
        written.removeAll(garbage);
    }

    long apply(Change change) {
        StateMachine.decide(state, change);
        state = StateMachine.apply(state, change, 0);
        return state.instant();
    }

    /** Only while the table has no file. */
    void createIndex(String name, String column, String... include) {
        long id = apply(new IndexPlanned(name, name, List.of(column), null, 0, List.of(include)));
        apply(new BackfillDivided(id, List.of()));
        long cut = apply(new SegmentCut(id, 0, List.of()));
        apply(new RangeMerged(id, 0, cut, 0, List.of()));
        apply(IndexReadied.whole(id));
    }

    private Ledger.Claim claim() {
        return new Ledger.Claim(scheduler.uniqueName(), List.of(), List.of());
    }

    private synchronized String newLocation() {
        String location = scheduler.uniqueName();
        written.add(location);
        return location;
    }

    private ParquetSource writeFile(List<Object[]> rows) {
        return writeFile(schema.columns(), rows);
    }

    private ParquetSource writeFile(List<Column> columns, List<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        rows.forEach(writer::write);
        ParquetSource source = writer.finish(newLocation());
        store.put(source.location(), bytes.toByteArray());
        return source;
    }

    private KeysRef writeKeys(List<Object[]> rows) {
        KeyBatchBuilder keys = new KeyBatchBuilder(schema.columns(), schema.keyColumns());
        rows.forEach(keys::add);
        KeySetBuilder keySet = new KeySetBuilder();
        keySet.add(keys.batch());
        byte[] bytes = keySet.finish();
        String location = newLocation();
        store.put(location, bytes);
        return new KeysRef(new Slice(location, 0, bytes.length), rows.size());
    }

    private Map<Long, List<Shard>> entries(ParquetSource data) {
        RunWriter writer = new RunWriter(store, scheduler, new ParquetFiles(store, scheduler, context.cache()));
        return state.spec().indexes().stream()
                .collect(Collectors.toMap(
                        IndexSpec::id, index -> writer.index(index, List.of(data), RunUse.FINAL, this::newLocation)));
    }
}
