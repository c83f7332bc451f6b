package io.tidemark.format.vector;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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
        Map<String, List<Slice>> byPack = slices.stream()
                .filter(slice -> !cached(slice))
                .collect(Collectors.groupingBy(Slice::location, TreeMap::new, Collectors.toList()));
        Map<Slice, ByteBuffer> fetched = new ConcurrentHashMap<>();
        scheduler.map(List.copyOf(byPack.values()), PARALLEL_PACKS, wanted -> {
            Iterator<ByteBuffer> bytes =
                    JoinedReads.DISTANT.read(store, null, wanted, scheduler).iterator();
            wanted.forEach(slice -> fetched.put(slice, bytes.next()));
            return wanted;
        });
        return slices.stream()
                .map(slice -> {
                    ByteBuffer bytes = fetched.get(slice);
                    return bytes == null
                            ? read(slice)
                            : read(slice, () -> Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit()));
                })
                .toList();
    }

    private DeletionVector read(Slice slice, Supplier<byte[]> bytes) {
        return cache.get(
                new VectorKey(slice),
                () -> DeletionVector.decode(bytes.get(), slice.location()),
                DeletionVector::memoryBytes);
    }
}
