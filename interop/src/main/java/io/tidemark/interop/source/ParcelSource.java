package io.tidemark.interop.source;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** A partitioned Iceberg table of many small files, and one stock writer. Row n has the id {@code idOf(n)}. */
public final class ParcelSource {
    public static final String NAME = "db.parcels";
    private static final int FILES_PER_DAY = 1_000;
    private static final int FILES_PER_COMMIT = 10_000;
    private static final int POSTCODES = 100_000;
    private static final int UPSERTS_PER_COMMIT = 10;
    private static final int SNAPSHOTS_KEPT = 200;
    private static final org.apache.iceberg.Schema SCHEMA = new org.apache.iceberg.Schema(
            NestedField.required(1, "id", Types.LongType.get()),
            NestedField.required(2, "day", Types.IntegerType.get()),
            NestedField.optional(3, "postcode", Types.StringType.get()));

    private final Table table;
    private final SourceFiles writer;
    private final int rowsPerFile;
    private final List<DataFile> written = Collections.synchronizedList(new ArrayList<>());
    private int files;
    private long deleted;

    public ParcelSource(Catalog catalog, int firstFiles, int rowsPerFile) {
        this.table = catalog.createTable(
                TableIdentifier.parse(NAME),
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).identity("day").build());
        this.writer = new SourceFiles(table);
        this.rowsPerFile = rowsPerFile;
        while (files < firstFiles) {
            AppendFiles append = table.newFastAppend();
            int end = Math.min(firstFiles, files + FILES_PER_COMMIT);
            IntStream.range(files, end)
                    .parallel()
                    .mapToObj(this::write)
                    .toList()
                    .forEach(append::appendFile);
            append.commit();
            files = end;
        }
    }

    /** Scattered, so that no file's statistics rule an id out. */
    public static long idOf(long row) {
        return row * 0x9E3779B97F4A7C15L;
    }

    public Table table() {
        return table;
    }

    public long liveRows() {
        return (long) files * rowsPerFile - deleted;
    }

    public long lastId() {
        return idOf((long) files * rowsPerFile - 1);
    }

    /**
     * Writes the files of the next commit, and returns the call that commits them.
     *
     * @param deletes it also deletes a few rows of the first day by their ids, as an upsert job would
     */
    public Runnable prepareCommit(boolean deletes) {
        DataFile file = write(files++);
        if (!deletes) {
            return table.newAppend().appendFile(file)::commit;
        }
        List<Object[]> keys = LongStream.range(deleted, deleted += UPSERTS_PER_COMMIT)
                .mapToObj(row -> new Object[] {idOf(row)})
                .toList();
        DataFile firstDay = DataFiles.builder(table.spec())
                .copy(file)
                .withPartitionPath("day=0")
                .build();
        return table.newRowDelta().addRows(file).addDeletes(writer.equalityDeletes(firstDay, List.of("id"), keys))
                ::commit;
    }

    /** A file of the next rows, for another format to commit. */
    public DataFile writeNext() {
        return write(files++);
    }

    /** The data files that were written since the last call. */
    public List<DataFile> takeWritten() {
        List<DataFile> taken = List.copyOf(written);
        written.clear();
        return taken;
    }

    /** Keeps the metadata file at one size, and so the time of a commit. */
    public void expireSnapshots() {
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(SNAPSHOTS_KEPT)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
    }

    private DataFile write(int file) {
        DataFile made = writer.data(LongStream.range((long) file * rowsPerFile, (file + 1L) * rowsPerFile)
                .mapToObj(row ->
                        new Object[] {idOf(row), file / FILES_PER_DAY, "P" + Math.floorMod(idOf(row) >> 20, POSTCODES)})
                .toList());
        written.add(made);
        return made;
    }
}
