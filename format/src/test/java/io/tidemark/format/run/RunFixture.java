package io.tidemark.format.run;

import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Files of keys, the runs that index them, and a plain in-memory model of what those runs must hold. */
final class RunFixture implements AutoCloseable {
    record Row(byte[] key, long fileId, int position) {
        String address() {
            return fileId + ":" + position;
        }
    }

    final MemoryStore store = new MemoryStore();

    final CountingStore counted = new CountingStore(store);
    private final KeptPieces kept;
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Heap heap;
    private final Layout layout;
    private final RunLimits limits;
    private final ExternalSort sort;
    private final List<List<byte[]>> files = new ArrayList<>();
    private int objects;

    RunFixture(Layout layout, RunLimits limits) {
        this(layout, limits, 0);
    }

    RunFixture(Layout layout, RunLimits limits, long keptPieceBytes) {
        this(layout, limits, keptPieceBytes, Heap.OF_PROCESS);
    }

    RunFixture(Layout layout, RunLimits limits, long keptPieceBytes, Heap heap) {
        this.kept = new KeptPieces(counted, keptPieceBytes);
        this.heap = heap;
        this.layout = layout;
        this.limits = limits;
        this.sort = new ExternalSort(kept, new SeededScheduler(scheduler, new Random(0), heap), limits, heap);
    }

    /** A piece's samples fall at random, and with them the ends of a merge's ranges. */
    private record SeededScheduler(Scheduler real, RandomGenerator random, Heap heap) implements Scheduler {
        @Override
        public long nowMillis() {
            return real.nowMillis();
        }

        @Override
        public long nanoTime() {
            return real.nanoTime();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return real.fork(work);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return real.awaitDone(future, timeout);
        }
    }

    static KeyBatch batch(List<byte[]> keys) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int[] offsets = new int[keys.size() + 1];
        for (int i = 0; i < keys.size(); i++) {
            bytes.writeBytes(keys.get(i));
            offsets[i + 1] = bytes.size();
        }
        return new KeyBatch(bytes.toByteArray(), offsets, keys.size());
    }

    Run index(List<List<byte[]>> newFiles, boolean piece) {
        return index(newFiles, piece ? RunUse.PIECE : RunUse.FINAL);
    }

    Run index(List<List<byte[]>> newFiles, RunUse use) {
        long[] ids =
                LongStream.range(files.size(), files.size() + newFiles.size()).toArray();
        files.addAll(newFiles);
        List<ExternalSort.FileKeys> sources = newFiles.stream()
                .map(keys -> new ExternalSort.FileKeys("file", keys.size(), sink -> {
                    for (int from = 0; from < keys.size(); from += 333) {
                        sink.accept(batch(keys.subList(from, Math.min(keys.size(), from + 333))));
                    }
                }))
                .toList();
        List<Shard> shards = sort.sort(layout, sources, use, this::newLocation);
        return new Run(ids, newFiles.stream().mapToInt(List::size).toArray(), shards);
    }

    /** In memory, and stored in the middle of a larger object. */
    Run build(List<byte[]> keys) {
        return build(keys, limits);
    }

    Run build(List<byte[]> keys, RunLimits itsLimits) {
        RunBuilder builder = new RunBuilder(layout, itsLimits);
        builder.add(batch(keys.subList(0, keys.size() / 2)));
        builder.add(batch(keys.subList(keys.size() / 2, keys.size())));
        EncodedShard shard = builder.finish();
        String location = newLocation();
        store.put(
                location,
                ByteBuffer.allocate(shard.bytes().length + 20)
                        .put(7, shard.bytes())
                        .array());
        files.add(keys);
        return new Run(new long[] {files.size() - 1}, new int[] {keys.size()}, List.of(shard.at(location, 7)));
    }

    /** As a writer does, which sorts only what does not fit an unsorted shard. There must be a key. */
    Run write(List<byte[]> keys) {
        PartEntries entries = new PartEntries(layout);
        entries.add(batch(keys.subList(0, keys.size() / 2)));
        entries.add(batch(keys.subList(keys.size() / 2, keys.size())));
        byte[] bytes = entries.finish();
        Slice slice = new Slice(newLocation(), 0, bytes.length);
        store.put(slice.location(), bytes);
        files.add(keys);
        Shard shard = entries.sorted()
                ? ShardReader.describe(bytes, slice)
                : UnsortedShard.ofKeys(bytes, slice, layout, keys.size());
        return new Run(new long[] {files.size() - 1}, new int[] {keys.size()}, List.of(shard));
    }

    List<Shard> merge(RangeMerge range) {
        return merger().merge(layout, range, this::newLocation);
    }

    private RunMerger merger() {
        return new RunMerger(
                kept,
                Prefetch.NONE,
                new SeededScheduler(scheduler, scheduler.random(), heap),
                new ReadCache(scheduler, 1 << 20),
                limits);
    }

    List<List<Shard>> mergeRanges(List<Run> runs, int ranges) {
        RunMerger merger = merger();
        return MergePlan.ranges(runs, MergePlan.cuts(layout, runs, ranges)).stream()
                .map(range -> merger.merge(layout, range, this::newLocation))
                .toList();
    }

    Run merge(List<Run> runs, int ranges) {
        return Run.merged(
                runs, mergeRanges(runs, ranges).stream().flatMap(List::stream).toList());
    }

    /** As a large backfill does. */
    Run mergeClippings(List<Run> runs, int ranges) {
        ReadCache cache = new ReadCache(scheduler, 1 << 20);
        Clipper clipper = new Clipper(kept, scheduler, cache, layout, MergePlan.sources(runs));
        RunMerger merger = new RunMerger(kept, Prefetch.NONE, scheduler, cache, limits);
        List<Cut> cuts = MergePlan.cuts(layout, runs, ranges);
        List<Shard> shards = new ArrayList<>();
        for (int range = 0; range <= cuts.size(); range++) {
            Cut from = MergePlan.from(cuts, range);
            Cut to = MergePlan.to(cuts, range);
            shards.addAll(merger.merge(layout, from, to, clipper.clip(from, to), this::newLocation));
        }
        return Run.merged(runs, shards);
    }

    RunReader coldReader() {
        return new RunReader(store, scheduler, new ReadCache(scheduler, 1 << 20), limits);
    }

    List<String> find(RunReader reader, Run run, List<KeyRange> ranges) {
        List<String> found = new ArrayList<>();
        reader.find(layout, run, ranges, (fileId, position) -> found.add(fileId + ":" + position));
        return found;
    }

    List<String> scan(Run run) {
        List<String> found = new ArrayList<>();
        coldReader().scan(layout, run, (hash, fileId, position) -> found.add(hash + "=" + fileId + ":" + position));
        return found;
    }

    /** The run's rows in entry order. */
    List<Row> model(Run run) {
        List<Row> rows = new ArrayList<>();
        for (long id : run.fileIds()) {
            List<byte[]> keys = id == Run.DROPPED ? List.of() : files.get((int) id);
            for (int position = 0; position < keys.size(); position++) {
                rows.add(new Row(keys.get(position), id, position));
            }
        }
        rows.sort(
                layout == Layout.HASH
                        ? Comparator.comparingLong(RunFixture::hash)
                        : Comparator.comparing(Row::key, Arrays::compareUnsigned));
        return rows;
    }

    List<String> expectedScan(Run run) {
        return model(run).stream().map(row -> hash(row) + "=" + row.address()).toList();
    }

    private static long hash(Row row) {
        return KeyHash.of(row.key(), 0, row.key().length);
    }

    private String newLocation() {
        return "runs/" + objects++;
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
