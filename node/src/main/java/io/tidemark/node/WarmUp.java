package io.tidemark.node;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.PieceSpace;
import io.tidemark.format.run.Prefetch;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunMerger;
import io.tidemark.format.run.RunUse;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.run.Shard;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.stream.IntStream;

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

    private final MemoryStore store = new MemoryStore();
    private final MadeUpRows rows = new MadeUpRows();
    private final SystemScheduler scheduler;
    private final ReadCache cache;
    private final RunWriter writer;

    private WarmUp(SystemScheduler scheduler) {
        this.scheduler = scheduler;
        this.cache = new ReadCache(scheduler, CACHE_BYTES);
        this.writer = new RunWriter(
                store, scheduler, new ParquetFiles(store, scheduler, cache), PieceSpace.inHeap(CACHE_BYTES));
    }

    /** Returns how many entries it merged. */
    static long run() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            WarmUp warmUp = new WarmUp(scheduler);
            List<ParquetSource> files =
                    IntStream.range(0, FILES).mapToObj(warmUp::writeFile).toList();
            long entries = 0;
            for (int round = 0; round < ROUNDS; round++) {
                for (IndexSpec index : MadeUpRows.INDEXES) {
                    entries += warmUp.build(index, files);
                }
            }
            return entries;
        }
    }

    private ParquetSource writeFile(int number) {
        String location = "data/" + number;
        try (Upload upload = store.upload(location)) {
            ParquetWriter file = new ParquetWriter(MadeUpRows.SCHEMA.columns(), upload);
            rows.next(ROWS_PER_FILE)
                    .map(row -> number == FILES - 1 ? withFewValues(row) : row)
                    .forEach(file::write);
            ParquetSource source = file.finish(location);
            upload.finish();
            return source;
        }
    }

    /** Gives the column a dictionary, with which Spark and pyarrow begin nearly every chunk. */
    private static Object[] withFewValues(Object[] row) {
        return new Object[] {
            row[0], row[1] instanceof String text ? text.substring(0, Math.min(2, text.length())) : null
        };
    }

    private long build(IndexSpec index, List<ParquetSource> files) {
        List<Run> pieces = List.of(piece(index, files), piece(index, files.subList(0, 1)));
        RunMerger merger = new RunMerger(writer.keptPieces(), Prefetch.NONE, scheduler, cache);
        long entries = MergePlan.ranges(pieces, MergePlan.cuts(index.layout(), pieces, RANGES)).stream()
                .flatMap(range -> merger.merge(index.layout(), range, this::newLocation).stream())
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
                writer.index(index, files, RunUse.PIECE, this::newLocation));
    }

    private String newLocation() {
        return "runs/" + scheduler.uniqueName();
    }
}
