package io.tidemark.engine;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.ages.AgeMemory;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.run.IndexCopies;
import io.tidemark.format.run.PieceSpace;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.run.Scratch;
import io.tidemark.store.ObjectStore;

/**
 * Everything through which a node touches the world, so that a simulation can replace it.
 *
 * @param trustsClocks its fresh reads may ask a panel in place of the store, and it may sit on one
 */
public record NodeContext(
        Scheduler scheduler,
        ObjectStore store,
        ReadCache cache,
        Transport transport,
        MeterRegistry metrics,
        Settings settings,
        RunWriter runWriter,
        PieceKeepers pieces,
        Sources sources,
        IndexCopies indexCopies,
        AgeMemory ages,
        boolean trustsClocks)
        implements Storage {
    private static final long MOST_KEPT_PIECE_BYTES = 1 << 30;

    /** All tasks of a context share one run writer, and so its sort buffers and its last pieces. */
    public NodeContext(
            Scheduler scheduler,
            ObjectStore store,
            ReadCache cache,
            Transport transport,
            MeterRegistry metrics,
            Settings settings) {
        this(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                new RunWriter(
                        store,
                        scheduler,
                        new ParquetFiles(store, scheduler, cache),
                        PieceSpace.inHeap(Math.min(MOST_KEPT_PIECE_BYTES, cache.budgetBytes()))),
                new PieceKeepers(scheduler, null),
                Sources.NONE,
                new IndexCopies(Scratch.IN_HEAP, cache.budgetBytes(), scheduler));
    }

    public NodeContext(
            Scheduler scheduler,
            ObjectStore store,
            ReadCache cache,
            Transport transport,
            MeterRegistry metrics,
            Settings settings,
            RunWriter runWriter,
            PieceKeepers pieces,
            Sources sources,
            IndexCopies indexCopies) {
        this(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                sources,
                indexCopies,
                new AgeMemory(scheduler),
                false);
    }

    /** For background work. Has sort buffers of its own. */
    public NodeContext with(Scheduler yielding, ObjectStore other) {
        return new NodeContext(
                yielding,
                other,
                cache,
                transport,
                metrics,
                settings,
                runWriter.on(other, yielding, new ParquetFiles(other, yielding, cache)),
                pieces,
                sources,
                indexCopies,
                ages,
                trustsClocks);
    }

    /** For a worker that serves its pieces to others at this URL. */
    public NodeContext reachableAt(String url) {
        return new NodeContext(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                new PieceKeepers(scheduler, url),
                sources,
                indexCopies,
                ages,
                trustsClocks);
    }

    public NodeContext following(Sources catalogs) {
        return new NodeContext(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                catalogs,
                indexCopies,
                ages,
                trustsClocks);
    }

    public NodeContext trustingClocks(boolean trusts) {
        return new NodeContext(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                sources,
                indexCopies,
                ages,
                trusts);
    }

    /** For a worker that has a disk for its share of record-key indexes. */
    public NodeContext copyingTo(IndexCopies copies) {
        return new NodeContext(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                sources,
                copies,
                ages,
                trustsClocks);
    }

    /** For a worker that has a disk for the pieces of large backfills. */
    public NodeContext keepingPiecesOn(Scratch disk, long bytes) {
        return new NodeContext(
                scheduler,
                store,
                cache,
                transport,
                metrics,
                settings,
                runWriter.keepingOn(disk, bytes),
                pieces,
                sources,
                indexCopies,
                ages,
                trustsClocks);
    }

    /** For one import or commit of files. */
    public NodeContext during(TakeIn takeIn) {
        return through(takeIn);
    }

    /** The same node, reading through a wrapper of its store. */
    public NodeContext through(ObjectStore wrapper) {
        return new NodeContext(
                scheduler,
                wrapper,
                cache,
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                sources,
                indexCopies,
                ages,
                trustsClocks);
    }

    /** Its reads join none that are under way, and keep nothing. */
    public NodeContext withoutCache() {
        return new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 0),
                transport,
                metrics,
                settings,
                runWriter,
                pieces,
                sources,
                indexCopies,
                ages,
                trustsClocks);
    }
}
