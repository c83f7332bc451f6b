package io.tidemark.format.run;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.core.Buffers;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Spares;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Stores;
import io.tidemark.store.Upload;
import io.tidemark.store.minio.MinioServer;
import io.tidemark.store.wrapper.DelayedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times designs for the backfill against each other, in one process and with no timeline.
 *
 * <pre>BuildAlternatives PARQUET_FOLDER SCRATCH_FOLDER folder|minio|delayed THREADS ROUNDS [MINIO_CPUS]</pre>
 */
final class BuildAlternatives {
    private static final int FILES_PER_PIECE = 48;
    private static final int ROWS_PER_RANGE = 7_500_000;

    /** Keeps pieces in this process: worker to worker, with a network that costs nothing. */
    private static final class LocalPieces extends ForwardingStore {
        private final Map<String, TreeMap<Long, byte[]>> pieces = new ConcurrentHashMap<>();

        LocalPieces(ObjectStore inner) {
            super(inner);
        }

        @Override
        public Upload upload(String location) {
            if (!location.startsWith("local/")) {
                return super.upload(location);
            }
            TreeMap<Long, byte[]> chunks = new TreeMap<>();
            return new Upload() {
                private long size;

                @Override
                public void write(byte[] bytes, int offset, int length) {
                    byte[] chunk = Buffers.take(length);
                    System.arraycopy(bytes, offset, chunk, 0, length);
                    chunks.put(size, chunk);
                    size += length;
                }

                @Override
                public void finish() {
                    chunks.put(size, new byte[0]);
                    pieces.put(location, chunks);
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void read(Slice slice, String etag, byte[] target, int offset) {
            TreeMap<Long, byte[]> chunks = pieces.get(slice.location());
            if (chunks == null) {
                super.read(slice, etag, target, offset);
                return;
            }
            for (long at = slice.offset(), end = at + slice.length(); at < end; ) {
                Map.Entry<Long, byte[]> chunk = chunks.floorEntry(at);
                int length = (int) (Math.min(end, chunks.higherKey(at)) - at);
                System.arraycopy(
                        chunk.getValue(),
                        (int) (at - chunk.getKey()),
                        target,
                        offset + (int) (at - slice.offset()),
                        length);
                at += length;
            }
        }

        void forget() {
            pieces.values().forEach(chunks -> chunks.values().forEach(Buffers::giveBack));
            pieces.clear();
        }
    }

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Spares<Layout, EntrySorter> sorters = new Spares<>();
    private final Map<String, List<String>> results = new LinkedHashMap<>();
    private final Map<Layout, PartitionFirst> partitioners = new HashMap<>();
    private final LocalPieces store;
    private final ParquetFiles parquet;
    private final RunWriter writer;
    private final List<List<ParquetSource>> groups;
    private final List<IndexSpec> indexes;
    private final int threads;
    private final int ranges;
    private final long rows;

    private BuildAlternatives(Path data, ObjectStore output, boolean delayed, int threads) {
        ObjectStore input = new FolderStore(data);
        this.store = new LocalPieces(delayed ? DelayedStore.likeS3(output, scheduler) : output);
        // No cache, so that each pass pays for its own footers.
        this.parquet = new ParquetFiles(
                delayed ? DelayedStore.likeS3(input, scheduler) : input, scheduler, new ReadCache(scheduler, 0));
        this.writer = new RunWriter(store, scheduler, parquet);
        this.threads = threads;
        List<ParquetSource> files = scheduler.map(
                input.list("", Integer.MAX_VALUE), 64, file -> parquet.inspectOwn(file.location(), file.size()));
        this.groups = IntStream.iterate(0, first -> first < files.size(), first -> first + FILES_PER_PIECE)
                .mapToObj(first -> files.subList(first, Math.min(files.size(), first + FILES_PER_PIECE)))
                .toList();
        this.rows = files.stream().mapToLong(ParquetSource::rows).sum();
        this.ranges = (int) Math.max(threads, rows / ROWS_PER_RANGE);
        Schema schema = Schemas.create(parquet.columnsOf(files.get(0).location()), List.of());
        this.indexes = List.of(
                new IndexSpec(1, Layout.HASH, List.of(schema.column("shipment_id"))),
                new IndexSpec(2, Layout.SORTED, List.of(schema.column("recipient_postcode"))));
    }

    public static void main(String[] args) {
        Path scratch = Path.of(args[1]);
        try (MinioServer minio =
                args[2].equals("minio") ? MinioServer.start(scratch, List.of("taskset", "-c", args[5])) : null) {
            ObjectStore output =
                    minio == null ? new FolderStore(scratch) : Stores.openPlain(minio.createBucket("runs"));
            BuildAlternatives trial = new BuildAlternatives(
                    Path.of(args[0]), output, args[2].equals("delayed"), Integer.parseInt(args[3]));
            for (int round = 0; round < Integer.parseInt(args[4]); round++) {
                trial.round();
            }
            trial.results.forEach((name, times) -> System.out.println(name + " " + String.join(" ", times)));
        }
    }

    private void round() {
        for (IndexSpec index : indexes) {
            time(index.layout() + " sort-merge", 1, () -> merge(index, pieces(index, "out/")));
            time(index.layout() + " local-pieces", 1, () -> merge(index, pieces(index, "local/")));
            PartitionFirst other = partitioners.computeIfAbsent(
                    index.layout(), unused -> new PartitionFirst(store, scheduler, parquet, index, ranges));
            time(index.layout() + " partition-first", 1, () -> other.build(groups, threads, names("out/")));
        }
        time("BOTH one-pass", 2, () -> {
            List<List<Run>> pairs = scheduler.map(groups, threads, this::bothPieces);
            return IntStream.range(0, 2)
                    .mapToObj(i -> merge(
                            indexes.get(i),
                            pairs.stream().map(pair -> pair.get(i)).toList()))
                    .flatMap(List::stream)
                    .toList();
        });
    }

    private void time(String name, int copies, Supplier<List<Shard>> build) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long start = System.nanoTime();
        long cpu = system.getProcessCpuTime();
        long entries = build.get().stream().mapToLong(Shard::entries).sum();
        results.computeIfAbsent(name, unused -> new ArrayList<>())
                .add(String.format(
                        Locale.ROOT,
                        "%.2fs/%.0fcpu",
                        (System.nanoTime() - start) / 1e9,
                        (system.getProcessCpuTime() - cpu) / 1e9));
        if (entries != copies * rows) {
            throw new IllegalStateException(name + " gave " + entries + " entries");
        }
        store.forget();
        store.delete(store.list("out/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
    }

    private List<Run> pieces(IndexSpec index, String folder) {
        return scheduler.map(groups, threads, files -> run(files, writer.index(index, files, true, names(folder))));
    }

    /** Each file is opened once, and feeds both sorters. */
    private List<Run> bothPieces(List<ParquetSource> files) {
        int pieceRows = files.stream().mapToInt(ParquetSource::rows).sum();
        List<ShardWriter> shards = indexes.stream()
                .map(index -> new ShardWriter(store, scheduler, names("out/"), index.layout(), RunLimits.DEFAULT, true))
                .toList();
        List<EntrySorter> taken = indexes.stream()
                .map(index -> sorters.take(index.layout(), () -> EntrySorter.of(index.layout())))
                .toList();
        List<PieceWriter> writers = IntStream.range(0, 2)
                .mapToObj(i -> new PieceWriter(shards.get(i), taken.get(i), RunLimits.DEFAULT.sortBytes(), pieceRows))
                .toList();
        Deque<CompletableFuture<List<KeyScan>>> ahead = new ArrayDeque<>();
        for (int next = 0; next < files.size() || !ahead.isEmpty(); ) {
            for (; next < files.size() && ahead.size() < 8; next++) {
                ParquetSource file = files.get(next);
                ahead.add(scheduler.fork(() -> {
                    ParquetReader reader = parquet.open(file);
                    return scheduler.map(
                            indexes, 2, index -> reader.keys(index.columns()).preload(file.size()));
                }));
            }
            List<KeyScan> scans = scheduler.await(ahead.remove());
            IntStream.range(0, 2).forEach(i -> scans.get(i).run(writers.get(i)::add));
        }
        return IntStream.range(0, 2)
                .mapToObj(i -> {
                    writers.get(i).finish();
                    sorters.giveBack(indexes.get(i).layout(), taken.get(i));
                    return run(files, shards.get(i).shards());
                })
                .toList();
    }

    private List<Shard> merge(IndexSpec index, List<Run> pieces) {
        RunMerger merger = new RunMerger(store, scheduler, new ReadCache(scheduler, 1 << 28));
        List<RangeMerge> tasks = MergePlan.ranges(pieces, MergePlan.cuts(index.layout(), pieces, ranges));
        return scheduler.map(tasks, threads, task -> merger.merge(index.layout(), task, names("out/"))).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static Run run(List<ParquetSource> files, List<Shard> shards) {
        return new Run(
                new long[files.size()],
                files.stream().mapToInt(ParquetSource::rows).toArray(),
                shards);
    }

    private Supplier<String> names(String folder) {
        return () -> folder + scheduler.uniqueName();
    }
}
