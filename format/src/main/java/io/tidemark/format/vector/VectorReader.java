package io.tidemark.format.vector;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads deletion vectors through the cache. */
public final class VectorReader {
    private static final int PARALLEL_PACKS = 64;

    private record VectorKey(Slice origin) implements CacheKey {}

    private final ObjectStore store;
    private final ReadCache cache;

    public VectorReader(ObjectStore store, ReadCache cache) {
        this.store = store;
        this.cache = cache;
    }

    public boolean cached(Slice slice) {
        return cache.ifPresent(new VectorKey(slice)) != null;
    }

    public DeletionVector read(Slice slice) {
        return read(slice, () -> store.read(slice));
    }

    /** Neighbours in a pack share a request. */
    public List<DeletionVector> readAll(List<Slice> slices, Scheduler scheduler) {
        DeletionVector[] vectors = new DeletionVector[slices.size()];
        Map<String, List<Integer>> missingByPack = new TreeMap<>();
        for (int i = 0; i < vectors.length; i++) {
            DeletionVector cached = cache.ifPresent(new VectorKey(slices.get(i)));
            if (cached == null) {
                missingByPack
                        .computeIfAbsent(slices.get(i).location(), pack -> new ArrayList<>())
                        .add(i);
            } else {
                vectors[i] = cached;
            }
        }
        scheduler.map(List.copyOf(missingByPack.values()), PARALLEL_PACKS, missing -> {
            Iterator<ByteBuffer> fetched = JoinedReads.DISTANT
                    .read(store, null, missing.stream().map(slices::get).toList(), scheduler)
                    .iterator();
            for (int i : missing) {
                ByteBuffer bytes = fetched.next();
                vectors[i] =
                        read(slices.get(i), () -> Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit()));
            }
            return missing;
        });
        return Arrays.asList(vectors);
    }

    private DeletionVector read(Slice slice, Supplier<byte[]> bytes) {
        return cache.get(
                new VectorKey(slice),
                () -> DeletionVector.decode(bytes.get(), slice.location()),
                DeletionVector::memoryBytes);
    }
}
