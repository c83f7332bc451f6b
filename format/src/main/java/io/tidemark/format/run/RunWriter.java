package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HighWater;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Indexes files: the one routine behind backfill, stragglers and compaction. Its memory is bounded for any input. It is safe to share, and worth sharing, since it keeps its buffers between calls. */
public final class RunWriter {
    private static final long USUAL_READER_BYTES = 48 << 20;

    private final KeptPieces store;
    private final ExternalSort sort;
    private final Scheduler scheduler;
    private final ParquetFiles parquet;
    private final PieceSpace space;

    public RunWriter(ObjectStore store, Scheduler scheduler, ParquetFiles parquet) {
        this(store, scheduler, parquet, PieceSpace.inHeap(0));
    }

    /** @param space for the last pieces that it wrote, which merges then need not read from the store */
    public RunWriter(ObjectStore store, Scheduler scheduler, ParquetFiles parquet, PieceSpace space) {
        this.store = new KeptPieces(store, space, scheduler.heap());
        this.sort = new ExternalSort(this.store, scheduler, RunLimits.DEFAULT, scheduler.heap());
        this.scheduler = scheduler;
        this.parquet = parquet;
        this.space = space;
    }

    /** A writer like this one, that keeps the pieces of large backfills on a disk. */
    public RunWriter keepingOn(Scratch disk, long diskBytes) {
        return new RunWriter(store.inner(), scheduler, parquet, new PieceSpace(space.memoryBytes(), disk, diskBytes));
    }

    /** A writer like this one, for another store and scheduler. */
    public RunWriter on(ObjectStore other, Scheduler itsScheduler, ParquetFiles itsFiles) {
        return new RunWriter(other, itsScheduler, itsFiles, space);
    }

    /**
     * Returns the shards of a run that covers the files in this order; none if they have no rows.
     */
    public List<Shard> index(IndexSpec index, List<ParquetSource> files, RunUse use, Supplier<String> newLocation) {
        return sort(index, null, files, file -> index.entries(parquet.open(file)), use, newLocation, () -> {});
    }

    /** For several indexes of the same files, whose columns are then read together where they lie together. */
    public Pass pass(List<ParquetSource> files, FooterPacks footers, List<IndexSpec> indexes) {
        return new Pass(files, footers, indexes);
    }

    /** Its indexes are sorted one after the other, so it needs no more memory for sorting than one does. */
    public final class Pass implements AutoCloseable {
        private static final long MOST_KEPT_FOOTER_BYTES = 32 << 20;

        private final Map<ParquetSource, ParquetReader> opened = new ConcurrentHashMap<>();
        private final SharedReads reads = new SharedReads(store.inner(), scheduler.heap());
        private final ParquetFiles shared = parquet.through(reads);
        private final List<CompletableFuture<?>> ended = new ArrayList<>();
        private final List<ParquetSource> files;
        private final FooterPacks footers;
        private final boolean several;
        private final List<IndexSpec> order;

        private Pass(List<ParquetSource> files, FooterPacks footers, List<IndexSpec> indexes) {
            this.footers = footers;
            this.files = files;
            this.several = indexes.size() > 1;
            this.order = indexes.stream()
                    .sorted(Comparator.comparingLong(this::bytesInFirstFile).reversed())
                    .toList();
        }

        /** The index with the largest columns comes first, since its bytes need not be kept. */
        public List<IndexSpec> order() {
            return order;
        }

        /**
         * As {@link RunWriter#index}, but it returns while the store is still taking the shards, so that the next index is sorted
         * meanwhile. A failure leaves the pass fit for the other indexes.
         */
        public CompletableFuture<List<Shard>> index(IndexSpec index, RunUse use, Supplier<String> newLocation) {
            List<IndexSpec> later = order.subList(order.indexOf(index) + 1, order.size());
            Function<ParquetSource, KeyScan> scanOf = file -> {
                ParquetReader reader = open(file);
                later.forEach(other -> reads.wantLater(file, rangesOf(other, reader)));
                return index.entries(reader);
            };
            CompletableFuture<Boolean> computed = new CompletableFuture<>();
            CompletableFuture<List<Shard>> shards = scheduler.fork(() ->
                    sort(index, EntryShape.of(index), files, scanOf, use, newLocation, () -> computed.complete(true)));
            ended.add(shards.handle((stored, failure) -> computed.complete(true)));
            scheduler.await(computed);
            return shards;
        }

        @Override
        public void close() {
            reads.close();
            ended.forEach(scheduler::await);
        }

        private ParquetReader open(ParquetSource file) {
            ParquetReader reader = Objects.requireNonNullElseGet(opened.get(file), () -> shared.open(file, footers));
            if (several && file.footerLength() <= MOST_KEPT_FOOTER_BYTES / files.size()) {
                opened.put(file, reader);
            }
            return reader;
        }

        private long bytesInFirstFile(IndexSpec index) {
            return rangesOf(index, open(files.get(0))).stream()
                    .mapToLong(Slice::length)
                    .sum();
        }

        private static List<Slice> rangesOf(IndexSpec index, ParquetReader reader) {
            try {
                return index.entries(reader).storedRanges();
            } catch (DamagedObjectException metInItsOwnTurn) {
                return List.of();
            }
        }
    }

    private List<Shard> sort(
            IndexSpec index,
            @Nullable EntryShape shape,
            List<ParquetSource> files,
            Function<ParquetSource, KeyScan> scanOf,
            RunUse use,
            Supplier<String> newLocation,
            Runnable computed) {
        ReadAhead scans = new ReadAhead(scheduler, store.distance(), files, scanOf);
        List<ExternalSort.FileKeys> keys = files.stream()
                .map(file -> new ExternalSort.FileKeys(
                        file.location(),
                        file.rows(),
                        sink -> runCounted(index, scans.next(), 0, Integer.MAX_VALUE, sink)))
                .toList();
        return sort.storing(shape).sort(index.layout(), keys, use, newLocation, computed);
    }

    /**
     * A file's pages cannot be made smaller, so caches, sorts and merges make do with less. A worker's slots bound the sum of usual
     * files, which therefore never wait. One that takes more waits for that like any reader.
     */
    private void runCounted(IndexSpec index, KeyScan scan, int from, int to, Consumer<KeyBatch> sink) {
        if (index.layout() == Layout.HASH) {
            scan.leavingGaps();
        }
        try (Heap.Claim pages = scheduler.heap().claim(HeapAccount.BUILD_BUFFERS);
                ReadRoom beyond = ReadRoom.ofReader(scheduler)) {
            HighWater claimed = new HighWater(bytes -> {
                long usual = Math.min(bytes, USUAL_READER_BYTES - pages.bytes());
                pages.set(pages.bytes() + usual);
                beyond.take(bytes - usual);
            });
            AtomicLong taken = new AtomicLong();
            scan.countedIn(bytes -> claimed.reach(taken.addAndGet(bytes))).run(from, to, sink);
        }
    }

    /** Its store, with the last pieces that it wrote. */
    public KeptPieces keptPieces() {
        return store;
    }

    /** The shards for some rows of a piece that covers one file. Those of all its rows, in their order, make the piece. */
    public List<Shard> indexRows(IndexSpec index, ParquetSource file, int from, int to, Supplier<String> newLocation) {
        ExternalSort.FileKeys keys = new ExternalSort.FileKeys(
                file.location(),
                to - from,
                sink -> runCounted(index, index.entries(parquet.open(file)), from, to, sink));
        return sort.storing(EntryShape.of(index)).extend(index.layout(), from, keys, newLocation);
    }
}
