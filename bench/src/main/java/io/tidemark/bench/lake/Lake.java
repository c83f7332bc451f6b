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

    private final ImitatedS3 s3;
    private final Workload quiet;
    private final List<WrittenFile> firstFiles;
    private final AtomicLong laterBytes = new AtomicLong();

    /** Writes the first files. */
    public Lake(ImitatedS3 s3, Scheduler scheduler, TableShape shape) {
        this.s3 = s3;
        this.quiet = new Workload(shape, Traffic.NONE);
        Template template = template(StockParquet.SPARK, quiet, LongStream.range(0, shape.rowsPerFile()));
        this.firstFiles = scheduler.map(
                IntStream.range(0, shape.files()).boxed().toList(),
                Runtime.getRuntime().availableProcessors(),
                file -> {
                    long first = (long) file * shape.rowsPerFile();
                    return template.write(newKey(first, FIRST + file), first);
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
        s3.delete(Stream.of(DATA, METADATA)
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
        Template template = template(writer, workload, workload.upserts(0));
        return batch -> counted(template.write(laterKey("batch-" + batch), workload.firstSerial(batch)));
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
        return s3.lake();
    }

    void delete(String key) {
        s3.delete(List.of(key));
    }

    static String uriOf(String key) {
        return "s3://" + ImitatedS3.LAKE + "/" + key;
    }

    static String keyOf(String uri) {
        return uri.substring(uriOf("").length());
    }

    private Template template(StockParquet writer, Workload workload, LongStream serials) {
        return new Template(
                s3, writer, workload, writeWhole("templates/" + UUID.randomUUID(), writer, workload, serials));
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
