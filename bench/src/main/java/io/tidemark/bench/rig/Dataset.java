package io.tidemark.bench.rig;

import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The Parquet files that a benchmark owns: a table's first files, which runs share, and those of unaware writers. */
public final class Dataset {
    private final List<ObjectStore> places;
    private final List<ObjectStore> batchPlaces;
    private final Scheduler scheduler;
    private final Workload workload;
    private final Schema schema;
    private final String folder;
    private final String incoming;

    public Dataset(List<ObjectStore> places, Scheduler scheduler, Workload workload) {
        this(places, places, scheduler, workload);
    }

    public Dataset(List<ObjectStore> places, List<ObjectStore> batchPlaces, Scheduler scheduler, Workload workload) {
        this.places = places;
        this.batchPlaces = batchPlaces;
        this.scheduler = scheduler;
        this.workload = workload;
        this.schema = Schemas.create(workload.rows().columns(), workload.shape().keyColumns());
        this.folder = workload.shape().name() + "/";
        this.incoming = "incoming-" + scheduler.uniqueName() + "/";
    }

    /** Writes every {@code shards}-th file that is not there yet, and returns how many that were. */
    public int generate(int shard, int shards) {
        Set<String> present =
                list(shard, shards).stream().map(ObjectInfo::location).collect(Collectors.toSet());
        TableShape shape = workload.shape();
        List<Integer> missing = IntStream.range(0, shape.files())
                .filter(file -> file % shards == shard && !present.contains(key(file)))
                .boxed()
                .toList();
        scheduler.map(missing, Runtime.getRuntime().availableProcessors(), file -> {
            long first = (long) file * shape.rowsPerFile();
            return write(
                    place(file),
                    key(file),
                    LongStream.range(first, Math.min(shape.rows(), first + shape.rowsPerFile())));
        });
        return missing.size();
    }

    /** The files in the places that the shard writes to. */
    public List<ObjectInfo> list(int shard, int shards) {
        List<ObjectStore> used = IntStream.range(0, places.size())
                .mapToObj(turn -> place(shard + turn * shards))
                .distinct()
                .toList();
        return scheduler.map(used, used.size(), place -> place.list(folder, Integer.MAX_VALUE)).stream()
                .flatMap(List::stream)
                .toList();
    }

    public List<String> folderUris() {
        return places.stream().map(place -> place.uriOf(folder)).toList();
    }

    public List<String> uris() {
        return IntStream.range(0, workload.shape().files())
                .mapToObj(file -> place(file).uriOf(key(file)))
                .toList();
    }

    /** Writes a batch's rows as a plain file, and returns its URI. */
    public String writeBatch(int batch) {
        return write(
                batchPlaces.get(batch % batchPlaces.size()),
                incoming + batch + "-" + scheduler.uniqueName() + ".parquet",
                workload.upserts(batch));
    }

    public void deleteBatches() {
        batchPlaces.forEach(place -> place.delete(place.list(incoming, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList()));
    }

    ObjectStore place(int number) {
        return places.get(number % places.size());
    }

    String key(int file) {
        return folder + String.format(Locale.ROOT, "part-%07d.parquet", file);
    }

    private String write(ObjectStore store, String key, LongStream serials) {
        try (Upload upload = store.upload(key)) {
            ParquetWriter writer = new ParquetWriter(schema.columns(), upload);
            serials.forEachOrdered(serial -> writer.write(workload.row(serial)));
            writer.finish(key);
            upload.finish();
        }
        return store.uriOf(key);
    }
}
