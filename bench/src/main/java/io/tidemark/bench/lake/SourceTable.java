package io.tidemark.bench.lake;

import io.tidemark.bench.model.TableModel;
import io.tidemark.bench.traffic.Destination;
import io.tidemark.bench.traffic.Instants;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Read;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * The lake as an Iceberg table in a catalog of its own, changed only through Iceberg's library. Its writers upsert as Flink
 * does, with an equality delete for each key. They take turns to commit, since rivals could not keep the standard rate.
 */
public final class SourceTable implements Destination, AutoCloseable {
    /** The sequence number of the snapshot that has the first files. */
    public static final long FIRST_INSTANT = 1;

    private static final int FILES_COMPACTED_AT_ONCE = 16;
    private static final MessageType POSITION_DELETES = MessageTypeParser.parseMessageType(
            "message table { required binary file_path (STRING) = 2147483546; required int64 pos = 2147483545; }");

    private static final ExecutorService CALLING_THREAD =
            new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
                @Override
                public void execute(Runnable work) {
                    work.run();
                }
            };

    private record SmallFile(int batch, DataFile data, Optional<DeleteFile> positions) {}

    private final Lake lake;
    private final Workload workload;
    private final JdbcCatalog catalog;
    private final TableIdentifier name;
    private final Table table;
    private final PartitionSpec byDay;
    private final IntFunction<WrittenFile> batches;
    /** Stands in for compaction's reading of the deletes. */
    private final TableModel contents;

    private final Deque<SmallFile> smallFiles = new ArrayDeque<>();
    private final Map<Long, Snapshot> snapshotsByInstant = new ConcurrentHashMap<>();
    private final Map<Long, Long> instantsBySnapshot = new ConcurrentHashMap<>();
    private volatile TableMetadata committed;
    private int compactions;
    private boolean onOneThread;

    public SourceTable(Lake lake, Workload workload, String catalogName, String catalogUri) {
        this.lake = lake;
        this.workload = workload;
        this.contents = new TableModel(workload);
        this.batches = lake.batches(StockParquet.ICEBERG, workload);
        this.catalog = new JdbcCatalog(_ -> new LakeFileIO(lake), null, true);
        catalog.initialize(
                catalogName,
                Map.of(
                        "jdbc.schema-version",
                        "V1",
                        CatalogProperties.URI,
                        catalogUri,
                        CatalogProperties.WAREHOUSE_LOCATION,
                        lake.uriOf(Lake.METADATA)));
        this.name = TableIdentifier.of(
                "logistics", "shipments_" + UUID.randomUUID().toString().substring(0, 8));
        Schema schema = lake.schema();
        // It begins with no partitions, because only deletes with none reach a key's rows of every day.
        this.table = catalog.buildTable(name, schema)
                .withProperty(
                        TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(schema)))
                .create();
        table.updateSpec().addField(Expressions.day(Rows.EVENT_TIME)).commit();
        this.byDay = table.spec();
        this.committed = current();
        AppendFiles append = table.newAppend();
        long serial = 0;
        for (DataFile file : lake.firstFiles()) {
            append.appendFile(dataFile(file, serial));
            serial += file.recordCount();
        }
        commit(append);
    }

    public String name() {
        return name.toString();
    }

    /** It does not wait for a commit that is under way. */
    public TableMetadata committed() {
        return committed;
    }

    @Override
    public LongSupplier upload(int batch) {
        DataFile data = dataFile(lake.describe(batches.apply(batch)), workload.firstSerial(batch));
        if (workload.shape().keyColumns().isEmpty()) {
            return () -> commit(() -> table.newAppend().appendFile(data), new SmallFile(batch, data, Optional.empty()));
        }
        Map<Long, Long> lastWrites = new HashMap<>();
        LongStream.concat(workload.upserts(batch), workload.deletes(batch))
                .forEachOrdered(serial -> lastWrites.put(workload.keyOf(serial), serial));
        DeleteFile keys = equalityDeletes(List.copyOf(lastWrites.keySet()));
        Optional<DeleteFile> positions = positionDeletes(batch, data, lastWrites);
        Supplier<SnapshotUpdate<?>> upsert = () -> {
            RowDelta delta = table.newRowDelta().addRows(data).addDeletes(keys);
            positions.ifPresent(delta::addDeletes);
            return delta;
        };
        return () -> commit(upsert, new SmallFile(batch, data, positions));
    }

    /** Rewrites the oldest small files as one, without their dead rows. Call it and {@link #expireBefore} from one thread. */
    public void compact() {
        List<SmallFile> old = new ArrayList<>();
        Snapshot read;
        long[] live;
        synchronized (this) {
            while (old.size() < FILES_COMPACTED_AT_ONCE && !smallFiles.isEmpty()) {
                old.add(smallFiles.remove());
            }
            read = table.currentSnapshot();
            live = old.stream()
                    .flatMapToLong(file -> workload.upserts(file.batch()))
                    .filter(contents::isLive)
                    .toArray();
        }
        if (live.length == 0) {
            return;
        }
        DataFile compacted = dataFile(lake.describe(lake.writeCompacted(workload, Arrays.stream(live))), live[0]);
        synchronized (this) {
            RewriteFiles rewrite = table.newRewrite()
                    .validateFromSnapshot(read.snapshotId())
                    .dataSequenceNumber(read.sequenceNumber())
                    .addFile(compacted);
            for (SmallFile file : old) {
                rewrite.deleteFile(file.data());
                file.positions().ifPresent(rewrite::deleteFile);
            }
            commit(rewrite);
            compactions++;
        }
    }

    /** Also deletes the files that only those snapshots had. */
    public synchronized void expireBefore(long millis) {
        table.expireSnapshots().expireOlderThan(millis).commit();
        committed = current();
    }

    /** Deletes no file, so that writers hardly wait for it. */
    public synchronized void forgetBefore(long millis) {
        io.tidemark.core.Trace.span("forget", "", () -> { table.expireSnapshots()
                .expireOlderThan(millis)
                .cleanupLevel(CleanupLevel.NONE)
                .commit(); return true; });
        committed = current();
    }

    /** By default one commit in a hundred rewrites all manifests, and those that queue behind it would set the p99. */
    public synchronized void mergeManifestsInSmallSteps() {
        table.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .set(TableProperties.MANIFEST_TARGET_SIZE_BYTES, "32768")
                .commit();
    }

    /**
     * The library sleeps 10 ms whenever it waits for its pool, or 100 ms in a commit. Writers that take turns would then queue for
     * seconds behind each slow one, with no cluster at all.
     */
    public synchronized void commitOnOneThread() {
        onOneThread = true;
    }

    public synchronized int compactions() {
        return compactions;
    }

    public synchronized long expiredSnapshots() {
        return snapshotsByInstant.values().stream()
                .filter(snapshot -> table.snapshot(snapshot.snapshotId()) == null)
                .count();
    }

    /** For a table that has begun to follow this one by now. */
    public Instants instants(Duration retention) {
        long firstFollowed = latestInstant();
        return new Instants() {
            @Override
            public Read at(long instant) {
                return Read.latest().atSnapshot(snapshotAt(instant).snapshotId());
            }

            @Override
            public long of(io.tidemark.client.Rows reply) {
                return instantOf(reply.snapshotId().orElseThrow());
            }

            @Override
            public boolean mayHaveExpired(long instant) {
                long age = System.currentTimeMillis() - snapshotAt(instant).timestampMillis();
                return instant < firstFollowed || (instant < latestInstant() && age > retention.toMillis());
            }
        };
    }

    @Override
    public void close() {
        catalog.close();
    }

    /** The update begins under the lock, since that reloads the table, which would fail the commit that is under way. */
    private synchronized long commit(Supplier<SnapshotUpdate<?>> update, SmallFile added) {
        long instant = commit(update.get());
        contents.apply(added.batch());
        smallFiles.add(added);
        return instant;
    }

    private synchronized long commit(SnapshotUpdate<?> update) {
        if (onOneThread) {
            update.scanManifestsWith(CALLING_THREAD);
            update.writeManifestsWith(CALLING_THREAD, 1);
        }
        io.tidemark.core.Trace.span("locked", "", () -> { update.commit(); return true; });
        Snapshot snapshot = table.currentSnapshot();
        snapshotsByInstant.put(snapshot.sequenceNumber(), snapshot);
        instantsBySnapshot.put(snapshot.snapshotId(), snapshot.sequenceNumber());
        committed = current();
        return snapshot.sequenceNumber();
    }

    private TableMetadata current() {
        return ((HasTableOperations) table).operations().current();
    }

    private synchronized long latestInstant() {
        return snapshotsByInstant.size();
    }

    private Snapshot snapshotAt(long instant) {
        return noted(snapshotsByInstant, instant);
    }

    private long instantOf(long snapshotId) {
        return noted(instantsBySnapshot, snapshotId);
    }

    /** A reader waits for the writers' lock, which can take seconds, only for a commit that is not noted yet. */
    private <V> V noted(Map<Long, V> notes, long key) {
        return Optional.ofNullable(notes.get(key)).orElseGet(() -> {
            synchronized (this) {
                return Optional.ofNullable(notes.get(key)).orElseThrow();
            }
        });
    }

    private DataFile dataFile(DataFile file, long anySerial) {
        return DataFiles.builder(byDay)
                .withPath(file.location())
                .withFormat(FileFormat.PARQUET)
                .withPartitionValues(List.of(workload.rows().dayOf(anySerial).toString()))
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withMetrics(FileMetrics.of(file))
                .build();
    }

    private DeleteFile equalityDeletes(List<Long> keys) {
        int keyColumns = workload.shape().keyColumns().size();
        WrittenFile file = lake.writeDeletes(
                StockParquet.ICEBERG.schemaOf(workload.rows().columns().subList(0, keyColumns)),
                keys.stream().map(workload.rows()::keyValues));
        return deleteFile(file, PartitionSpec.unpartitioned())
                .ofEqualityDeletes(IntStream.rangeClosed(1, keyColumns).toArray())
                .withMetrics(FileMetrics.of(file, byDay.schema()))
                .build();
    }

    /** An equality delete spares the rows of its own commit. */
    private Optional<DeleteFile> positionDeletes(int batch, DataFile data, Map<Long, Long> lastWrites) {
        List<Object[]> rows = workload.upserts(batch)
                .filter(serial -> !Long.valueOf(serial).equals(lastWrites.get(workload.keyOf(serial))))
                .mapToObj(serial -> new Object[] {data.location(), serial - workload.firstSerial(batch)})
                .toList();
        return rows.isEmpty()
                ? Optional.empty()
                : Optional.of(deleteFile(lake.writeDeletes(POSITION_DELETES, rows.stream()), byDay)
                        .ofPositionDeletes()
                        .withPartition(data.partition())
                        .withReferencedDataFile(data.location())
                        .build());
    }

    private FileMetadata.Builder deleteFile(WrittenFile file, PartitionSpec spec) {
        return FileMetadata.deleteFileBuilder(spec)
                .withPath(lake.uriOf(file.key()))
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.footer().getNum_rows());
    }
}
