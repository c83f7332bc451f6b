package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ObjectPool;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorts any number of rows into shards. What overflows its buffer goes through the store and is merged. */
final class ExternalSort {
    /** The keys of one file, in row order. Files are read once each, in their order. */
    record FileKeys(String location, int rows, Consumer<Consumer<KeyBatch>> read) {}

    private record Sorted(List<Shard> shards, boolean inOrder) {}

    /** It ages with its sorter. A new object would be taken from the pool by the next young collection. */
    private static final class Spare {
        final EntrySorter sorter;
        int mostRows;

        Spare(EntrySorter sorter) {
            this.sorter = sorter;
        }
    }

    private static final int PARTS_PER_RANGE = 32;

    private final KeptPieces store;
    private final Scheduler scheduler;
    private final RunLimits limits;
    private final Heap heap;
    private final ObjectPool<Layout, Spare> sorters;

    ExternalSort(KeptPieces store, Scheduler scheduler, RunLimits limits, Heap heap) {
        this(store, scheduler, limits, heap, new ObjectPool<>());
    }

    private ExternalSort(
            KeptPieces store, Scheduler scheduler, RunLimits limits, Heap heap, ObjectPool<Layout, Spare> sorters) {
        this.sorters = sorters;
        this.heap = heap;
        this.store = store;
        this.scheduler = scheduler;
        this.limits = limits;
    }

    ExternalSort storing(@Nullable EntryShape shape) {
        return new ExternalSort(store, scheduler, limits.with(shape), heap, sorters);
    }

    List<Shard> sort(Layout layout, List<FileKeys> files, RunUse use, Supplier<String> newLocation) {
        return sort(layout, files, use, newLocation, () -> {});
    }

    /** @param computed is run once the sorter's memory is free, and the store may still be taking the last shard */
    List<Shard> sort(Layout layout, List<FileKeys> files, RunUse use, Supplier<String> newLocation, Runnable computed) {
        long rows = files.stream().mapToLong(FileKeys::rows).sum();
        if (rows > Run.MAX_SORTED_ROWS) {
            throw new IllegalArgumentException("Cannot index " + rows + " rows in one task");
        }
        Sorted sorted = sortInParts(layout, files, 0, (int) rows, use, newLocation, computed);
        if (use != RunUse.FINAL || sorted.inOrder()) {
            return sorted.shards();
        }
        Run parts = new Run(new long[] {0}, new int[] {(int) rows}, sorted.shards());
        RunMerger merger = new RunMerger(
                store, Prefetch.NONE, scheduler, new ReadCache(scheduler, limits.mergeReadBytes()), limits);
        // A range at a time, so that only a part of the directories is held.
        List<Cut> cuts =
                MergePlan.cuts(layout, List.of(parts), 1 + parts.shards().size() / PARTS_PER_RANGE);
        List<Shard> merged = new ArrayList<>();
        MergePlan.ranges(List.of(parts), cuts)
                .forEach(range -> merged.addAll(merger.merge(layout, range, newLocation)));
        store.delete(
                parts.shards().stream().map(shard -> shard.slice().location()).toList());
        return merged;
    }

    /** More shards for a piece that has {@code rowsBefore} rows so far. */
    List<Shard> extend(Layout layout, int rowsBefore, FileKeys more, Supplier<String> newLocation) {
        return sortInParts(
                        layout,
                        List.of(more),
                        rowsBefore,
                        rowsBefore + more.rows(),
                        RunUse.PIECE,
                        newLocation,
                        () -> {})
                .shards();
    }

    private Sorted sortInParts(
            Layout layout,
            List<FileKeys> files,
            int firstOrdinal,
            int rows,
            RunUse use,
            Supplier<String> newLocation,
            Runnable computed) {
        try (ShardWriter shards = new ShardWriter(store, scheduler, newLocation, layout, limits, use);
                Heap.Claim share = heap.claim(HeapAccount.SORTS)) {
            int count = rows - firstOrdinal;
            Spare spare = sorters.takeFitting(layout, used -> used.mostRows, count)
                    .filter(used -> share.raiseTowards(used.sorter.heldBytes()) >= used.sorter.heldBytes())
                    .orElseGet(() -> new Spare(EntrySorter.of(layout, new Strides(scheduler::giveWay))));
            EntrySorter sorter = spare.sorter;
            PieceWriter writer = new PieceWriter(shards, sorter, share, limits.sortBytes(), rows);
            writer.startAt(firstOrdinal);
            for (FileKeys file : files) {
                int before = writer.rows();
                file.read().accept(keys -> {
                    scheduler.giveWay();
                    writer.add(keys);
                });
                if (writer.rows() - before != file.rows()) {
                    throw new DamagedObjectException(
                            file.location(), "it has " + (writer.rows() - before) + " rows, not " + file.rows());
                }
            }
            boolean inOrder = writer.finish();
            // A sorter that has met both many keys and long keys would keep the memory for both.
            if (sorter.heldBytes() <= limits.sortBytes() + limits.sortBytes() / 8) {
                spare.mostRows = Math.max(spare.mostRows, count);
                sorters.giveBack(layout, spare);
            }
            share.set(0);
            // Parts that overlap have yet to be merged.
            if (inOrder || use != RunUse.FINAL) {
                computed.run();
            }
            shards.endShard();
            return new Sorted(shards.shards(), inOrder);
        }
    }
}
