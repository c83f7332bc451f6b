package io.tidemark.format.run;

import io.tidemark.core.Allowance;
import io.tidemark.core.HeapRoom;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Merges one key range of several runs. It moves through the range in windows that fit the CPU's cache, takes each
 * input's entries below the window's end, and radix-sorts them, which costs the same for 2 inputs as for 256.
 */
public final class RunMerger {
    private static final int PARALLEL_READS = 16;
    private static final int LEAST_SHARE_OF_READ_BYTES = 4;
    private static final int MIN_WINDOW_BLOCKS = 8;
    private static final int HASH_INPUTS_PER_WINDOW_BLOCK = 16;
    /** Visiting a sorted input costs more, so those windows are larger. */
    private static final int SORTED_INPUTS_PER_WINDOW_BLOCK = 8;

    private record Source(ShardAddress address, Renumbering renumbering) {}

    private record BlockStart(Cut floor, MergeCursor cursor, int block) {}

    private final KeptPieces store;
    private final Scheduler scheduler;
    private final ReadCache cache;
    private final RunLimits limits;

    public RunMerger(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this(new KeptPieces(store, 0), scheduler, cache, RunLimits.DEFAULT);
    }

    RunMerger(KeptPieces store, Scheduler scheduler, ReadCache cache, RunLimits limits) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
        this.limits = limits;
    }

    /** Returns the range's shards in entry order, or none if it has no entry. */
    public List<Shard> merge(Layout layout, RangeMerge range, Supplier<String> newLocation) {
        try (ShardWriter writer = new ShardWriter(store, scheduler, newLocation, layout, limits, false)) {
            Workspace workspace = Workspace.take(layout, limits, writer);
            List<MergeCursor> cursors = open(layout, range, workspace);
            MergeBuffer buffer = new MergeBuffer(
                    cursors.stream().mapToLong(MergeCursor::wantedBytes).sum(), readBudget(cursors.size()));
            moveWindows(
                    layout,
                    readEach(cursors.size(), number -> cursors.get(number).start(buffer)),
                    range,
                    workspace);
            cursors.forEach(MergeCursor::end);
            buffer.giveBack();
            workspace.finish();
            writer.endShard();
            return writer.shards();
        }
    }

    /** More than the least only where that spares costly requests. */
    private int readBudget(int inputs) {
        long ample = Math.max(
                limits.mergeReadBytes() / LEAST_SHARE_OF_READ_BYTES,
                2L * inputs * store.distance().worthwhileReadBytes());
        return (int) Math.min(ample, limits.mergeReadBytes());
    }

    private static void moveWindows(Layout layout, List<MergeCursor> cursors, RangeMerge range, Workspace workspace) {
        PriorityQueue<BlockStart> starts = new PriorityQueue<>(Comparator.comparing(BlockStart::floor));
        cursors.forEach(cursor -> offer(starts, cursor, cursor.nextBlock() + 1));
        int inputsPerBlock = layout == Layout.HASH ? HASH_INPUTS_PER_WINDOW_BLOCK : SORTED_INPUTS_PER_WINDOW_BLOCK;
        int windowBlocks = Math.max(MIN_WINDOW_BLOCKS, cursors.size() / inputsPerBlock);
        do {
            for (int i = 0; i < windowBlocks && !starts.isEmpty(); i++) {
                BlockStart passed = starts.remove();
                offer(starts, passed.cursor(), passed.block() + 1);
            }
            Cut bound = starts.isEmpty() ? range.to() : starts.element().floor();
            cursors.forEach(cursor -> cursor.moveBelow(bound, workspace.sorter));
            workspace.sorter.drainTo(workspace.encoder);
        } while (!starts.isEmpty());
    }

    private List<MergeCursor> open(Layout layout, RangeMerge range, Workspace workspace) {
        List<Source> sources = range.inputs().stream()
                .flatMap(input -> input.shards().stream().map(address -> new Source(address, input.renumbering())))
                .toList();
        List<Block> blocks = workspace.blocks(sources.size());
        Allowance memory =
                new HeapRoom("the keys of a merge, which are too long for a sorted index but not for a hash index");
        return readEach(sources.size(), number -> {
            Source source = sources.get(number);
            ShardReader shard = range.isOnlyRange()
                    ? ShardReader.openOnce(store, cache, limits, layout, source.address())
                    : ShardReader.open(store, cache, limits, layout, source.address());
            MergeCursor cursor =
                    new MergeCursor(store, scheduler, shard, source.renumbering(), range, blocks.get(number));
            if (layout == Layout.SORTED) {
                memory.take(cursor.memoryForKeys());
            }
            return cursor;
        });
    }

    /** The tasks of a merge start together, and would all ask the same few machines if they began with the same input. */
    private List<MergeCursor> readEach(int inputs, IntFunction<MergeCursor> read) {
        int shift = inputs > PARALLEL_READS ? scheduler.random().nextInt(inputs) : 0;
        List<Integer> order =
                IntStream.range(0, inputs).mapToObj(i -> (i + shift) % inputs).toList();
        List<MergeCursor> cursors = new ArrayList<>(scheduler.map(order, PARALLEL_READS, read::apply));
        Collections.rotate(cursors, shift);
        return cursors;
    }

    private static void offer(PriorityQueue<BlockStart> starts, MergeCursor cursor, int block) {
        if (block < cursor.endBlock()) {
            starts.add(new BlockStart(cursor.floor(block), cursor, block));
        }
    }
}
