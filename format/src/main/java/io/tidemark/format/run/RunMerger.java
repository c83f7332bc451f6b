package io.tidemark.format.run;

import io.tidemark.core.Allowance;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one key range of several runs. It moves through the range in windows, takes each
 * input's entries below the window's end, and radix-sorts them, which costs the same for 2 inputs as for 256.
 */
public final class RunMerger {
    private static final int PARALLEL_READS = 16;
    private static final int LEAST_SHARE_OF_READ_BYTES = 4;
    private static final int LEAST_READ_BYTES = 4 << 20;
    private static final int MIN_WINDOW_BLOCKS = 8;
    /** A merge of clippings has so many inputs that it pays to hold all of each. */
    private static final int MORE_READ_BYTES_FOR_CLIPPINGS = 6;

    private record Input(
            ShardReader shard,
            Renumbering renumbering,
            @Nullable RowMask leftOut) {}

    /** @param firstBytes of the floor's key, which mostly decide with no look at that */
    private record BlockStart(long firstBytes, Cut floor, MergeCursor cursor, int block)
            implements Comparable<BlockStart> {
        @Override
        public int compareTo(BlockStart other) {
            return firstBytes == other.firstBytes
                    ? floor.compareTo(other.floor)
                    : Long.compare(firstBytes, other.firstBytes);
        }
    }

    private final KeptPieces store;
    private final Prefetch prefetch;
    private final Scheduler scheduler;
    private final ReadCache cache;
    private final RunLimits limits;

    /** @param shape set if the merged entries are to be stored by field */
    public RunMerger(
            ObjectStore store, Prefetch prefetch, Scheduler scheduler, ReadCache cache, @Nullable EntryShape shape) {
        this(new KeptPieces(store, 0), prefetch, scheduler, cache, RunLimits.DEFAULT.with(shape));
    }

    RunMerger(KeptPieces store, Prefetch prefetch, Scheduler scheduler, ReadCache cache, RunLimits limits) {
        this.store = store;
        this.prefetch = prefetch;
        this.scheduler = scheduler;
        this.cache = cache;
        this.limits = limits;
    }

    /** Returns the range's shards in entry order, or none if it has no entry. */
    public List<Shard> merge(Layout layout, RangeMerge range, Supplier<String> newLocation) {
        return merge(layout, range, null, newLocation);
    }

    /** @param leftOut rows of the merged run that are to have no entry */
    public List<Shard> merge(Layout layout, RangeMerge range, @Nullable RowMask leftOut, Supplier<String> newLocation) {
        List<MergeSource> sources = MergeSource.of(range.inputs());
        IntFunction<Input> open = number -> {
            MergeSource source = sources.get(number);
            return new Input(
                    range.isOnlyRange()
                            ? ShardReader.openOnce(store, cache, limits, layout, source.address())
                            : ShardReader.open(store, cache, limits, layout, source.address()),
                    source.renumbering(),
                    leftOut);
        };
        return merge(layout, range.from(), range.to(), sources.size(), open, limits.mergeReadBytes(), newLocation);
    }

    /** The same, from the clippings of all inputs, in the inputs' order. */
    public List<Shard> merge(
            Layout layout, Cut from, @Nullable Cut to, List<Clipping> clippings, Supplier<String> newLocation) {
        IntFunction<Input> open = number -> new Input(
                ShardReader.of(clippings.get(number), layout),
                clippings.get(number).renumbering(),
                null);
        return merge(
                layout,
                from,
                to,
                clippings.size(),
                open,
                MORE_READ_BYTES_FOR_CLIPPINGS * limits.mergeReadBytes(),
                newLocation);
    }

    private List<Shard> merge(
            Layout layout,
            Cut from,
            @Nullable Cut to,
            int inputs,
            IntFunction<Input> open,
            int mostReadBytes,
            Supplier<String> newLocation) {
        try (ShardWriter writer = new ShardWriter(store, scheduler, newLocation, layout, limits, RunUse.FINAL);
                Heap.Claim memory = scheduler.heap().claim(HeapAccount.MERGES);
                ReadRoom keys = ReadRoom.ofReader(scheduler)) {
            Workspace workspace = Workspace.take(layout, limits, writer);
            List<MergeCursor> cursors = cursors(layout, from, to, workspace.blocks(inputs), open, keys);
            long endOrdinal = cursors.stream()
                    .mapToLong(cursor -> cursor.renumbering.end())
                    .max()
                    .orElse(0);
            writer.cutForErasure(endOrdinal);
            MergeBuffer buffer = bufferFor(cursors, readBudget(inputs, mostReadBytes), memory);
            prefetch.fill(cursors.stream()
                    .flatMap(cursor -> cursor.prepare(buffer).stream())
                    .toList());
            try {
                moveWindows(readEach(inputs, number -> cursors.get(number).start()), from, to, endOrdinal, workspace);
                cursors.forEach(MergeCursor::end);
                buffer.giveBack();
                workspace.finish();
            } catch (IndexOutOfBoundsException overflow) {
                // Entries out of order can outgrow the encoder's buffer. To look for them beforehand would slow every
                // merge.
                cursors.forEach(MergeCursor::requireOrder);
                throw overflow;
            }
            writer.endShard();
            return writer.shards();
        }
    }

    /** With less room than it wants, a merge reads its inputs in more turns. */
    private static MergeBuffer bufferFor(List<MergeCursor> cursors, int budget, Heap.Claim memory) {
        long wanted = cursors.stream().mapToLong(MergeCursor::wantedBytes).sum();
        long least = cursors.stream().mapToLong(MergeCursor::leastBytes).sum();
        long ample = Math.min(wanted, budget);
        memory.set(least + Math.min(ample, LEAST_READ_BYTES));
        long granted = memory.raiseTowards(least + ample) - least;
        return new MergeBuffer(wanted, granted < ample ? (int) granted : budget);
    }

    /** More than the least only where that spares costly requests. */
    private int readBudget(int inputs, int mostBytes) {
        long ample = Math.max(
                mostBytes / LEAST_SHARE_OF_READ_BYTES,
                2L * inputs * store.distance().worthwhileReadBytes());
        return (int) Math.min(ample, mostBytes);
    }

    private static void moveWindows(
            List<MergeCursor> cursors, Cut from, @Nullable Cut to, long endOrdinal, Workspace workspace) {
        PriorityQueue<BlockStart> starts = new PriorityQueue<>();
        cursors.forEach(cursor -> offer(starts, cursor, cursor.nextBlock() + 1));
        for (Cut start = from; start != null; ) {
            passOneWindow(starts, cursors.size());
            Cut next = starts.isEmpty() ? null : starts.element().floor();
            Cut bound = next == null ? to : next;
            int mostEntries = cursors.stream()
                    .mapToInt(cursor -> cursor.mostEntriesBelow(bound))
                    .sum();
            workspace.sorter.expect(new Window(start, bound, mostEntries, endOrdinal));
            cursors.forEach(cursor -> cursor.moveBelow(bound, workspace.sorter));
            workspace.sorter.drainTo(workspace.encoder);
            start = next;
        }
    }

    /** Blocks of long keys have few entries, so their number is bounded too. */
    private static void passOneWindow(PriorityQueue<BlockStart> starts, int inputs) {
        long wanted = (long) MergeCursor.ENTRIES_PER_WINDOW * inputs;
        for (int blocks = 0;
                !starts.isEmpty() && (blocks < MIN_WINDOW_BLOCKS || (wanted > 0 && blocks < 2 * inputs));
                blocks++) {
            BlockStart passed = starts.remove();
            wanted -= passed.cursor().weightOf(passed.block());
            offer(starts, passed.cursor(), passed.block() + 1);
        }
    }

    private List<MergeCursor> cursors(
            Layout layout, Cut from, @Nullable Cut to, List<Block> blocks, IntFunction<Input> open, ReadRoom keys) {
        Allowance memory = new HeapLimit(
                        "the keys of a merge, which are too long for a sorted index but not for a hash index")
                .on(keys);
        return readEach(blocks.size(), number -> {
            Input input = open.apply(number);
            MergeCursor cursor = new MergeCursor(
                    store,
                    scheduler,
                    input.shard(),
                    input.renumbering(),
                    input.leftOut(),
                    from,
                    to,
                    blocks.get(number));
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
            Cut floor = cursor.floor(block);
            starts.add(new BlockStart(HashCuts.hash(floor), floor, cursor, block));
        }
    }
}
