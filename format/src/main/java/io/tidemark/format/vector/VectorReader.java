package io.tidemark.format.vector;

import io.tidemark.core.ReadCache;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;

/** Reads deletion vectors through the cache. */
public final class VectorReader {
    private record CacheKey(Slice slice) {}

    private final ObjectStore store;
    private final ReadCache cache;

    public VectorReader(ObjectStore store, ReadCache cache) {
        this.store = store;
        this.cache = cache;
    }

    public boolean cached(Slice slice) {
        return cache.ifPresent(new CacheKey(slice)) != null;
    }

    public DeletionVector read(Slice slice) {
        return cache.get(
                new CacheKey(slice),
                () -> DeletionVector.decode(store.read(slice), slice.location()),
                DeletionVector::memoryBytes);
    }
}
