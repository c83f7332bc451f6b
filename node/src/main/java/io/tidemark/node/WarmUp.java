package io.tidemark.node;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds indexes on made-up rows in memory, on one thread, so that a worker's first real build runs compiled code. Slots
 * that all run code which is still being profiled fight over its counters, and starve the compiler as well.
 */
final class WarmUp {
    private static final int ROUNDS = 10;
    private static final int FILES = 3;
    private static final int ROWS_PER_FILE = 40_000;
    private static final int RANGES = 2;
    private static final int CACHE_BYTES = 8 << 20;
    private static final Column UNIQUE = new Column(1, "unique", Type.Primitive.STRING, true);
    private static final Column SKEWED = new Column(2, "skewed", Type.Primitive.STRING, false);
    private static final List<IndexSpec> INDEXES =
            List.of(new IndexSpec(1, Layout.HASH, List.of(UNIQUE)), new IndexSpec(2, Layout.SORTED, List.of(SKEWED)));

    private final MemoryStore store = new MemoryStore();
    private final Random random = new Random(1);
    private final SystemScheduler scheduler;
    private final ReadCache cache;
    private final RunWriter writer;

    private WarmUp(SystemScheduler scheduler) {
        this.scheduler = scheduler;
        this.cache = new ReadCache(scheduler, CACHE_BYTES);
        this.writer = new RunWriter(store, scheduler, new ParquetFiles(store, scheduler, cache), CACHE_BYTES);
    }

    /** Returns how many entries it merged. */
    static long run() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            WarmUp warmUp = new WarmUp(scheduler);
            List<ParquetSource> files =
                    IntStream.range(0, FILES).mapToObj(warmUp::writeFile).toList();
            long entries = 0;
            for (int round = 0; round < ROUNDS; round++) {
                for (IndexSpec index : INDEXES) {
                    entries += warmUp.build(index, files);
                }
            }
            return entries;
        }
    }

    private ParquetSource writeFile(int number) {
        String location = "data/" + number;
        try (Upload upload = store.upload(location)) {
            ParquetWriter file = new ParquetWriter(List.of(UNIQUE, SKEWED), upload);
            for (int row = 0; row < ROWS_PER_FILE; row++) {
                file.write(new Object[] {new UUID(random.nextLong(), random.nextLong()).toString(), skewedValue(row)});
            }
            ParquetSource source = file.finish(location);
            upload.finish();
            return source;
        }
    }

    private @Nullable String skewedValue(int row) {
        long rank = (long) Math.pow(1 + 16 * random.nextDouble(), 5);
        return row % 100 == 0 ? null : Long.toString(rank * 1_000_003 % 400_000_000, 18);
    }

    private long build(IndexSpec index, List<ParquetSource> files) {
        List<Run> pieces = List.of(piece(index, files), piece(index, files.subList(0, 1)));
        long entries = MergePlan.ranges(pieces, MergePlan.cuts(index.layout(), pieces, RANGES)).stream()
                .flatMap(range -> writer.merger(cache).merge(index.layout(), range, this::newLocation).stream())
                .mapToLong(Shard::entries)
                .sum();
        store.delete(store.list("runs/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
        return entries;
    }

    private Run piece(IndexSpec index, List<ParquetSource> files) {
        return new Run(
                new long[files.size()],
                files.stream().mapToInt(ParquetSource::rows).toArray(),
                writer.index(index, files, true, this::newLocation));
    }

    private String newLocation() {
        return "runs/" + scheduler.uniqueName();
    }
}
