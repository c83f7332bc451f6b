package io.tidemark.bench.lake;

import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** The files of the customer's table, in a folder for each day: those that it begins with, and those that writers add. */
public final class Lake {
    public static final int CUSTOMER_ROWS_PER_FILE = 131_072;

    private static final String DATA = "data/";
    private static final String FIRST = "part-";
    static final String METADATA = "source/";
    /** On separate machines, the cluster keeps its own objects in the lake's buckets. */
    private static final String CLUSTER_FOLDERS = "/tidemark";

    /** What an object is. */
    public enum Part {
        FIRST_FILES,
        /** Of writers and of the source's compaction, with delete files. */
        LATER_FILES,
        SOURCE_METADATA,
        CLUSTER_STORE;

        /** @param path the bucket and the key, each after a slash. A cluster's deletions name only the bucket. */
        public static Part of(String path) {
            if (!path.startsWith("/" + ImitatedS3.LAKE)
                    || path.contains(CLUSTER_FOLDERS)
                    || path.lastIndexOf('/') == 0) {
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
    private final Schema schema;
    private final AtomicLong laterBytes = new AtomicLong();
    private List<DataFile> firstFiles = List.of();

    /** Writes the first files, which share their payload columns. */
    public Lake(ImitatedS3 s3, Scheduler scheduler, TableShape shape) {
        this(s3.lake(), s3, shape);
        firstFiles = writeFirstFiles(scheduler, new AtomicInteger()::getAndIncrement);
    }

    /** Writes the first files, and all later ones, whole. */
    public Lake(ObjectStore store, Scheduler scheduler, TableShape shape) {
        this(store, (ImitatedS3) null, shape);
        firstFiles = writeFirstFiles(scheduler, new AtomicInteger()::getAndIncrement);
    }

    /** Other machines have the first files, and this one gets the later ones. */
    public Lake(ImitatedS3 s3, Shares shares, TableShape shape) {
        this(s3.lake(), s3, shape);
        firstFiles = shares.files(shape).stream()
                .sorted(Comparator.comparingInt(Lake::numberOf))
                .toList();
        if (!firstFiles.stream()
                .map(Lake::numberOf)
                .toList()
                .equals(IntStream.range(0, shape.files()).boxed().toList())) {
            throw ErrorCode.INVALID.error("The shares do not have each of the " + shape.files()
                    + " files once: name every one of them, and give them one --dealer and enough --most-files");
        }
    }

    private Lake(ObjectStore store, @Nullable ImitatedS3 s3, TableShape shape) {
        this.store = store;
        this.s3 = s3;
        this.quiet = new Workload(shape, Traffic.NONE);
        this.schema = FileMetrics.schemaOf(quiet.rows().columns());
    }

    /** Writes the first files that have these numbers, until a number is past the last file. */
    public static List<DataFile> writeShare(ImitatedS3 s3, Scheduler scheduler, TableShape shape, IntSupplier numbers) {
        return new Lake(s3.lake(), s3, shape).writeFirstFiles(scheduler, numbers);
    }

    /** Those that hold the first files, one on each machine. */
    public List<String> folderUris() {
        return firstFiles.stream()
                .map(file -> file.location().substring(0, file.location().lastIndexOf(DATA) + DATA.length()))
                .distinct()
                .toList();
    }

    public int firstFileCount() {
        return firstFiles.size();
    }

    public long firstBytes() {
        return firstFiles.stream().mapToLong(DataFile::fileSizeInBytes).sum();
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

    List<DataFile> firstFiles() {
        return firstFiles;
    }

    Schema schema() {
        return schema;
    }

    /** As a manifest would, but with no partition. */
    DataFile describe(WrittenFile file) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(uriOf(file.key()))
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.size())
                .withMetrics(FileMetrics.of(file, schema))
                .build();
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

    private List<DataFile> writeFirstFiles(Scheduler scheduler, IntSupplier numbers) {
        TableShape shape = quiet.shape();
        FileMaker maker = makerLike(StockParquet.SPARK, quiet, LongStream.range(0, shape.rowsPerFile()));
        IntFunction<DataFile> write = file -> {
            long first = (long) file * shape.rowsPerFile();
            return describe(maker.write(
                    newKey(first, FIRST + file),
                    LongStream.range(first, Math.min(shape.rows(), first + shape.rowsPerFile()))));
        };
        int threads = Runtime.getRuntime().availableProcessors();
        return scheduler
                .map(
                        Collections.nCopies(threads, numbers),
                        threads,
                        next -> IntStream.generate(next)
                                .takeWhile(file -> file < shape.files())
                                .mapToObj(write)
                                .toList())
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(Lake::numberOf))
                .toList();
    }

    private static int numberOf(DataFile first) {
        String uri = first.location();
        int start = uri.lastIndexOf("/" + FIRST) + 1 + FIRST.length();
        return Integer.parseInt(uri, start, uri.indexOf('-', start), 10);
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
