package io.tidemark.interop.source;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.interop.StockClients;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** An Iceberg table of narrow rows under upserts, and the version that each row may have. One thread commits. */
public final class UpsertedSource {
    public static final String NAME = "db.upserted";

    /** The version of a deleted row. */
    public static final int GONE = Integer.MAX_VALUE;

    private static final int ROWS_PER_FILE = 500_000;
    private static final int KEYS_PER_BULK_FILE = 10_000_000;

    /** Each commit writes all of these rows again. */
    private static final int HOT_ROWS = 100;

    private static final int COMMITS_PER_EXPIRY = 50;
    private static final int SNAPSHOTS_KEPT = 400;
    private static final Schema SCHEMA = new Schema(
            NestedField.required(1, "id", Types.StringType.get()),
            NestedField.required(2, "version", Types.IntegerType.get()));

    private final Table table;
    private final SplittableRandom random;
    private final AtomicIntegerArray acknowledged;
    private final AtomicIntegerArray begun;
    private int version;

    public UpsertedSource(Catalog catalog, int rows, long seed) {
        this.table = catalog.createTable(TableIdentifier.parse(NAME), SCHEMA);
        this.random = new SplittableRandom(seed);
        this.acknowledged = new AtomicIntegerArray(rows);
        this.begun = new AtomicIntegerArray(rows);
        AppendFiles append = table.newAppend();
        IntStream.range(0, Math.ceilDiv(rows, ROWS_PER_FILE))
                .parallel()
                .mapToObj(file -> data(
                        () -> IntStream.range(file * ROWS_PER_FILE, Math.min(rows, (file + 1) * ROWS_PER_FILE)), 0))
                .toList()
                .forEach(append::appendFile);
        append.commit();
    }

    public static String idOf(int row) {
        return "PW-" + HexFormat.of().toHexDigits(ParcelSource.idOf(row));
    }

    public long snapshotId() {
        return table.currentSnapshot().snapshotId();
    }

    /** A read that begins now may give no lower version. */
    public int leastVersion(int row) {
        return acknowledged.get(row);
    }

    /** A read that has ended may have given no higher one. */
    public int mostVersion(int row) {
        return begun.get(row);
    }

    /** Writes the files of an upsert of about so many rows, and returns the call that commits them. */
    public Runnable prepareUpsert(int keys) {
        int[] rows = IntStream.concat(IntStream.range(0, HOT_ROWS), random.ints(keys - HOT_ROWS, 0, begun.length()))
                .sorted()
                .distinct()
                .toArray();
        RowDelta delta = table.newRowDelta()
                .addRows(data(() -> IntStream.of(rows), ++version))
                .addDeletes(deletes(() -> IntStream.of(rows)));
        return committing(delta, () -> IntStream.of(rows), version);
    }

    /** The same for one commit that deletes the first rows by their keys. */
    public Runnable prepareDelete(int rows) {
        RowDelta delta = table.newRowDelta();
        IntStream.range(0, Math.ceilDiv(rows, KEYS_PER_BULK_FILE))
                .parallel()
                .mapToObj(file -> deletes(() ->
                        IntStream.range(file * KEYS_PER_BULK_FILE, Math.min(rows, (file + 1) * KEYS_PER_BULK_FILE))))
                .toList()
                .forEach(delta::addDeletes);
        return committing(delta, () -> IntStream.range(0, rows), GONE);
    }

    /** Keeps the metadata file at one size, and so the time of a commit. */
    public void expireIfDue() {
        if (version % COMMITS_PER_EXPIRY == 0) {
            table.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .retainLast(SNAPSHOTS_KEPT)
                    .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
        }
    }

    private Runnable committing(RowDelta delta, Supplier<IntStream> rows, int theirVersion) {
        rows.get().forEach(row -> begun.set(row, theirVersion));
        return () -> {
            delta.commit();
            rows.get().forEach(row -> acknowledged.set(row, theirVersion));
        };
    }

    private DataFile data(Supplier<IntStream> rows, int theirVersion) {
        ParquetSource file = StockClients.write(
                table,
                IcebergSchemas.columnsOf(SCHEMA),
                () -> rows.get()
                        .mapToObj(row -> new Object[] {idOf(row), theirVersion})
                        .iterator());
        return DataFiles.builder(table.spec())
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows())
                .build();
    }

    private DeleteFile deletes(Supplier<IntStream> rows) {
        List<Column> key = IcebergSchemas.columnsOf(SCHEMA.select("id"));
        ParquetSource file = StockClients.write(
                table,
                key,
                () -> rows.get().mapToObj(row -> new Object[] {idOf(row)}).iterator());
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows())
                .build();
    }
}
