package io.tidemark.engine.liveness;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.vector.DeleteLogReader;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorReader;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** The readers of each stored format, over one node's store and cache. */
public record Readers(
        ObjectStore store,
        Scheduler scheduler,
        ReadCache cache,
        ParquetFiles parquet,
        RunReader runs,
        VectorReader vectors,
        DeleteLogReader deletes,
        KeySetReader keySets) {

    private static final long AFRESH_CACHE_BYTES = 1 << 20;

    public static Readers of(NodeContext context) {
        return of(context.store(), context.scheduler(), context.cache());
    }

    private static Readers of(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        return new Readers(
                store,
                scheduler,
                cache,
                new ParquetFiles(store, scheduler, cache),
                new RunReader(store, scheduler, cache),
                new VectorReader(store, cache),
                new DeleteLogReader(store, scheduler, cache),
                new KeySetReader(store, cache));
    }

    /** Readers that see what the store holds now. Disk caches answer only {@code readParts}, which is not passed on. */
    public Readers afresh() {
        return of(new ForwardingStore(store) {}, scheduler, new ReadCache(scheduler, AFRESH_CACHE_BYTES));
    }

    public boolean hasVectorsOf(List<DataFile> files) {
        return files.stream()
                .allMatch(file ->
                        file.vector() == null || vectors.cached(file.vector().slice()));
    }

    /** Each file's stored vector, in few requests. */
    public List<DeletionVector> vectorsOf(List<DataFile> files) {
        List<Slice> slices = files.stream()
                .map(DataFile::vector)
                .filter(Objects::nonNull)
                .map(VectorRef::slice)
                .toList();
        Iterator<DeletionVector> stored = vectors.readAll(slices, scheduler).iterator();
        return files.stream()
                .map(file -> file.vector() == null ? DeletionVector.EMPTY : stored.next())
                .toList();
    }

    public void forEachKey(DataFile file, List<Column> columns, KeyVisitor visitor) {
        parquet.open(file.source()).keys(columns).forEach(visitor);
    }

    /** Gives the keys that the file's rows have in the index's runs. */
    public void forEachEntry(DataFile file, IndexSpec index, KeyVisitor visitor) {
        index.entries(parquet.open(file.source())).forEach(visitor);
    }
}
