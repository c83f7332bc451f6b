package io.tidemark.bench.lake;

import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** The files of the customer's table, in a folder for each day: those that it begins with, and those that writers add. */
public final class Lake {
    public static final int CUSTOMER_ROWS_PER_FILE = 131_072;

    private static final String DATA = "data/";
    private static final String FIRST = "part-";
    static final String METADATA = "source/";

    /** What an object is. */
    public enum Part {
        FIRST_FILES,
        /** Of writers and of the source's compaction, with delete files. */
        LATER_FILES,
        SOURCE_METADATA,
        CLUSTER_STORE;

        /** @param path the bucket and the key, each after a slash */
        public static Part of(String path) {
            if (!path.startsWith("/" + ImitatedS3.LAKE)) {
                return CLUSTER_STORE;
            }
            if (path.contains("/" + METADATA)) {
                return SOURCE_METADATA;
            }
            return path.contains("/" + FIRST) || !path.endsWith(".parquet") ? FIRST_FILES : LATER_FILES;
        }
    }

    private interface FileMaker {
        WrittenFile write(String key, LongStream serials);
    }

    private final ObjectStore store;
    private final @Nullable ImitatedS3 s3;
    private final Workload quiet;
    private final List<WrittenFile> firstFiles;
    private final AtomicLong laterBytes = new AtomicLong();

    /** Writes the first files, which share their payload columns. */
    public Lake(ImitatedS3 s3, Scheduler scheduler, TableShape shape) {
        this(s3.lake(), s3, scheduler, shape);
    }

    /** Writes the first files, and all later ones, whole. */
    public Lake(ObjectStore store, Scheduler scheduler, TableShape shape) {
        this(store, null, scheduler, shape);
    }

    private Lake(ObjectStore store, @Nullable ImitatedS3 s3, Scheduler scheduler, TableShape shape) {
        this.store = store;
        this.s3 = s3;
        this.quiet = new Workload(shape, Traffic.NONE);
        FileMaker maker = makerLike(StockParquet.SPARK, quiet, LongStream.range(0, shape.rowsPerFile()));
        this.firstFiles = scheduler.map(
                IntStream.range(0, shape.files()).boxed().toList(),
                Runtime.getRuntime().availableProcessors(),
                file -> {
                    long first = (long) file * shape.rowsPerFile();
                    return maker.write(
                            newKey(first, FIRST + file),
                            LongStream.range(first, Math.min(shape.rows(), first + shape.rowsPerFile())));
                });
    }

    public String folderUri() {
        return uriOf(DATA);
    }

    public int firstFileCount() {
        return firstFiles.size();
    }

    public long firstBytes() {
        return firstFiles.stream().mapToLong(WrittenFile::size).sum();
    }

    /** All that was written since {@link #deleteLaterFiles}, also what is gone. */
    public long laterBytes() {
        return laterBytes.get();
    }

    /** The result writes a batch's rows as Spark does, and returns the file's URI. */
    public IntFunction<String> sparkBatches(Workload workload) {
        IntFunction<WrittenFile> batches = batches(StockParquet.SPARK, workload);
        return batch -> uriOf(batches.apply(batch).key());
    }

    /** Leaves the table as it began. */
    public void deleteLaterFiles() {
        delete(Stream.of(DATA, METADATA)
                .flatMap(folder -> store().list(folder, Integer.MAX_VALUE).stream())
                .map(ObjectInfo::location)
                .filter(key -> !key.contains("/" + FIRST))
                .toList());
        laterBytes.set(0);
    }

    List<WrittenFile> firstFiles() {
        return firstFiles;
    }

    IntFunction<WrittenFile> batches(StockParquet writer, Workload workload) {
        FileMaker maker = makerLike(writer, workload, workload.upserts(0));
        return batch -> counted(maker.write(laterKey("batch-" + batch), workload.upserts(batch)));
    }

    /** Writes all of a file's bytes, for rows that have moved and so fit no template. */
    WrittenFile writeCompacted(Workload workload, LongStream serials) {
        return counted(writeWhole(laterKey("compacted"), StockParquet.ICEBERG, workload, serials));
    }

    WrittenFile writeDeletes(MessageType schema, Stream<Object[]> rows) {
        String key = laterKey("deletes");
        byte[] file = StockParquet.ICEBERG.toBytes(schema, rows);
        store().put(key, file);
        return counted(WrittenFile.of(key, file));
    }

    ObjectStore store() {
        return store;
    }

    void delete(List<String> keys) {
        if (s3 == null) {
            store.delete(keys);
        } else {
            s3.delete(keys);
        }
    }

    String uriOf(String key) {
        return store.uriOf(key);
    }

    String keyOf(String uri) {
        return uri.substring(uriOf(DATA).length() - DATA.length());
    }

    /** For files of as many consecutive rows as these. */
    private FileMaker makerLike(StockParquet writer, Workload workload, LongStream serials) {
        if (s3 == null) {
            return (key, rows) -> writeWhole(key, writer, workload, rows);
        }
        Template template = new Template(
                s3, writer, workload, writeWhole("templates/" + UUID.randomUUID(), writer, workload, serials));
        return (key, rows) -> template.write(key, rows.findFirst().orElseThrow());
    }

    private WrittenFile writeWhole(String key, StockParquet writer, Workload workload, LongStream serials) {
        // Smaller files have as many row groups as the customer's.
        long rowGroupBytes = StockParquet.ROW_GROUP_BYTES
                * Math.min(CUSTOMER_ROWS_PER_FILE, workload.shape().rowsPerFile())
                / CUSTOMER_ROWS_PER_FILE;
        try (Upload upload = store().upload(key)) {
            long size = writer.write(
                    upload, writer.schemaOf(workload.rows().columns()), serials.mapToObj(workload::row), rowGroupBytes);
            upload.finish();
            return WrittenFile.in(store(), key, size);
        }
    }

    private WrittenFile counted(WrittenFile file) {
        laterBytes.addAndGet(file.size());
        return file;
    }

    private String laterKey(String name) {
        return newKey(quiet.shape().rows(), name);
    }

    private String newKey(long serial, String name) {
        return DATA + quiet.rows().dayOf(serial) + "/" + name + "-" + UUID.randomUUID() + ".zstd.parquet";
    }
}
