package io.tidemark.format.run;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ObjectStore;
import java.util.List;
import java.util.function.Supplier;

/** Indexes files: the one routine behind backfill, stragglers and compaction. Its memory is bounded for any input. It is safe to share, and worth sharing, since it keeps its buffers between calls. */
public final class RunWriter {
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
        this.store = new KeptPieces(store, space);
        this.sort = new ExternalSort(this.store, scheduler, RunLimits.DEFAULT, SortShare.Budget.OF_PROCESS);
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
        ReadAhead scans = new ReadAhead(scheduler, store.distance(), parquet, index, files);
        List<ExternalSort.FileKeys> keys = files.stream()
                .map(file -> new ExternalSort.FileKeys(
                        file.location(), file.rows(), sink -> scans.next().run(sink)))
                .toList();
        return sort.sort(index.layout(), keys, use, newLocation);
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
                sink -> index.entries(parquet.open(file)).run(from, to, sink));
        return sort.extend(index.layout(), from, keys, newLocation);
    }
}
