package io.tidemark.node;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.build.IndexRows;
import io.tidemark.engine.build.MergeRange;
import io.tidemark.engine.build.Shards;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.page.Codecs;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Upload;
import io.tidemark.timeline.log.Smile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds indexes on made-up rows in memory, on one thread, so that a worker's first real build runs compiled code. Slots
 * that all run code which is still being profiled fight over its counters, and starve the compiler as well.
 */
final class WarmUp {
    private static final int ROUNDS = 10;
    private static final int FILES = 3;
    private static final int ROWS_PER_FILE = 40_000;
    private static final int TEXT_ROWS = 10_000;
    private static final int RANGES = 2;
    private static final int CACHE_BYTES = 8 << 20;
    private static final Output OUTPUT = new Output("runs/");

    private final MemoryStore store = new MemoryStore();
    private final MadeUpRows rows = new MadeUpRows();
    private final NodeContext node;

    private WarmUp(SystemScheduler scheduler) {
        node = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, CACHE_BYTES),
                (url, _, _) -> {
                    throw new IllegalStateException("A warm-up calls no other node, but called " + url);
                },
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
    }

    /** Returns how many entries it merged. */
    static long run() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            WarmUp warmUp = new WarmUp(scheduler);
            byte[] text = warmUp.text();
            List<ParquetSource> files =
                    IntStream.range(0, FILES).mapToObj(warmUp::writeFile).toList();
            long entries = 0;
            for (int round = 0; round < ROUNDS; round++) {
                Codecs.rehearseSnappy(text);
                for (IndexSpec index : MadeUpRows.INDEXES) {
                    entries += warmUp.build(index, files);
                }
            }
            return entries;
        }
    }

    /** Has short and long literals, and copies of every kind, so that real pages take no branch that is new. */
    private byte[] text() {
        return rows.next(TEXT_ROWS)
                .map(row -> row[1] == null ? "-".repeat(200) : "$\0\0\0" + row[0] + row[1])
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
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
            row[0], row[1] instanceof String text ? text.substring(0, Math.min(3, text.length())) : null
        };
    }

    private long build(IndexSpec index, List<ParquetSource> files) {
        List<Run> pieces = List.of(
                piece(files, new IndexFiles(index, files, IndexFiles.Purpose.PIECE, OUTPUT)),
                piece(files.subList(0, 1), new IndexRows(index, files.getFirst(), 0, ROWS_PER_FILE, OUTPUT)));
        long entries = MergePlan.ranges(pieces, MergePlan.cuts(index.layout(), pieces, RANGES)).stream()
                .flatMap(range -> perform(new MergeRange(index.layout(), range, List.of(), List.of(), OUTPUT)).stream())
                .mapToLong(Shard::entries)
                .sum();
        store.delete(store.list("runs/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
        return entries;
    }

    private Run piece(List<ParquetSource> files, Task<Shards> sort) {
        return new Run(
                new long[files.size()],
                files.stream().mapToInt(ParquetSource::rows).toArray(),
                perform(sort));
    }

    /** By way of their encoding, since working that out would hold up the first tasks of each kind. */
    private List<Shard> perform(Task<Shards> task) {
        Task<?> received = Smile.read(Smile.write(task), Task.class);
        byte[] report = Smile.write(new Message.Report("warm-up", 0, Result.of(() -> received.run(node))));
        return Smile.read(report, Message.Report.class)
                .result()
                .get(Shards.class)
                .list();
    }
}
