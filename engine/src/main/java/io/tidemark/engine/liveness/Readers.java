package io.tidemark.engine.liveness;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    public static Readers of(Storage context) {
        return of(context.store(), context.scheduler(), context.cache());
    }

    private static Readers of(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        return new Readers(
                store,
                scheduler,
                cache,
                new ParquetFiles(store, scheduler, cache),
                new RunReader(store, scheduler, cache),
                new VectorReader(store, scheduler, cache),
                new DeleteLogReader(store, scheduler, cache),
                new KeySetReader(store, scheduler, cache));
    }

    /** Readers that see what the store holds now. Disk caches answer only {@code readParts}, which is not passed on. */
    public Readers afresh() {
        return of(new ForwardingStore(store) {}, scheduler, new ReadCache(scheduler, AFRESH_CACHE_BYTES));
    }

    /** See {@link ReadCache#loadingAhead}. */
    public Readers loadingAhead() {
        return of(store, scheduler, cache.loadingAhead());
    }

    /** The same cache, filled through a wrapper of the store. */
    public Readers through(ObjectStore wrapper) {
        return of(wrapper, scheduler, cache);
    }

    /** The same readers and cache, which take that object from these bytes. */
    public Readers having(String location, byte[] bytes) {
        return of(
                new ForwardingStore(store) {
                    @Override
                    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                        if (slice.location().equals(location) && slice.offset() + slice.length() <= bytes.length) {
                            System.arraycopy(bytes, (int) slice.offset(), target, targetOffset, (int) slice.length());
                        } else {
                            super.read(slice, etag, target, targetOffset);
                        }
                    }
                },
                scheduler,
                cache);
    }

    public boolean hasVectorsOf(List<DataFile> files) {
        for (DataFile file : files) {
            if (file.vector() != null && !vectors.cached(file.vector().slice())) {
                return false;
            }
        }
        return true;
    }

    /** Each file's stored vector, in few requests. */
    public List<DeletionVector> vectorsOf(List<DataFile> files) {
        List<Slice> slices = new ArrayList<>();
        for (DataFile file : files) {
            if (file.vector() != null) {
                slices.add(file.vector().slice());
            }
        }
        Iterator<DeletionVector> stored = vectors.readAll(slices, scheduler).iterator();
        List<DeletionVector> all = new ArrayList<>(files.size());
        files.forEach(file -> all.add(file.vector() == null ? DeletionVector.EMPTY : stored.next()));
        return all;
    }

    public void forEachKey(DataFile file, List<Column> columns, KeyVisitor visitor) {
        parquet.open(file.source()).keys(columns).forEach(visitor);
    }

    /** Gives the keys that the file's rows have in the index's runs. */
    public void forEachEntry(DataFile file, IndexSpec index, KeyVisitor visitor) {
        index.entries(parquet.open(file.source())).forEach(visitor);
    }
}
