package io.tidemark.format.run;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/**
 * Merges one key range of several runs. It moves through the range in windows that fit the CPU's cache, takes each
 * input's entries below the window's end, and radix-sorts them, which costs the same for 2 inputs as for 256.
 */
public final class RunMerger {
    private static final int PARALLEL_READS = 16;
    private static final int MAX_CHUNK_BYTES = 8 << 20;
    private static final int MIN_WINDOW_BLOCKS = 8;
    private static final int INPUTS_PER_WINDOW_BLOCK = 16;

    private record Source(ShardAddress address, Renumbering renumbering) {}

    private record BlockStart(Cut floor, MergeCursor cursor, int block) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;
    private final RunLimits limits;

    public RunMerger(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this(store, scheduler, cache, RunLimits.DEFAULT);
    }

    RunMerger(ObjectStore store, Scheduler scheduler, ReadCache cache, RunLimits limits) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
        this.limits = limits;
    }

    /** Returns the range's shards in entry order, or none if it has no entry. */
    public List<Shard> merge(Layout layout, RangeMerge range, Supplier<String> newLocation) {
        List<MergeCursor> cursors = open(layout, range);
        PriorityQueue<BlockStart> starts = new PriorityQueue<>(Comparator.comparing(BlockStart::floor));
        cursors.forEach(cursor -> offer(starts, cursor, cursor.nextBlock() + 1));
        int windowBlocks = Math.max(MIN_WINDOW_BLOCKS, cursors.size() / INPUTS_PER_WINDOW_BLOCK);
        try (ShardWriter writer = new ShardWriter(store, scheduler, newLocation, layout, limits, false)) {
            EntrySorter sorter = EntrySorter.of(layout);
            BlockEncoder encoder = writer.encoder();
            do {
                for (int i = 0; i < windowBlocks && !starts.isEmpty(); i++) {
                    BlockStart passed = starts.remove();
                    offer(starts, passed.cursor(), passed.block() + 1);
                }
                Cut bound = starts.isEmpty() ? range.to() : starts.element().floor();
                cursors.forEach(cursor -> cursor.moveBelow(bound, sorter));
                sorter.drainTo(encoder);
            } while (!starts.isEmpty());
            encoder.finish();
            writer.endShard();
            return writer.shards();
        }
    }

    private List<MergeCursor> open(Layout layout, RangeMerge range) {
        List<Source> sources = range.inputs().stream()
                .flatMap(input -> input.shards().stream().map(address -> new Source(address, input.renumbering())))
                .toList();
        int chunkBytes = Math.min(MAX_CHUNK_BYTES, limits.mergeReadBytes() / Math.max(1, sources.size()));
        Block first = Block.of(layout);
        return scheduler.map(sources, PARALLEL_READS, source -> {
            ShardReader shard = ShardReader.open(store, cache, limits, layout, source.address());
            return new MergeCursor(store, scheduler, shard, source.renumbering(), range, chunkBytes, first.sibling());
        });
    }

    private static void offer(PriorityQueue<BlockStart> starts, MergeCursor cursor, int block) {
        if (block < cursor.endBlock()) {
            starts.add(new BlockStart(cursor.floor(block), cursor, block));
        }
    }
}
