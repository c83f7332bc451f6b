package io.tidemark.format.vector;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Reads deletion vectors through the cache. */
public final class VectorReader {
    private static final int PARALLEL_PACKS = 64;

    private record VectorKey(Slice origin) implements CacheKey {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;

    public VectorReader(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.scheduler = scheduler;
        this.store = store;
        this.cache = cache;
    }

    public boolean cached(Slice slice) {
        return cache.ifPresent(new VectorKey(slice)) != null;
    }

    public DeletionVector read(Slice slice) {
        return read(slice, () -> Twins.either(() -> fetch(slice), () -> fetch(Twins.of(slice))));
    }

    /** Throws if neither twin is sound. It asks the store, and needs little memory however large the vector is. */
    public void check(Slice slice) {
        Twins.either(() -> check(store, slice), () -> check(store, Twins.of(slice)));
    }

    private static Slice check(ObjectStore store, Slice copy) {
        DeletionVector.check(store, copy);
        return copy;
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
            List<Slice> wanted = missing.stream().map(slices::get).toList();
            Iterator<DeletionVector> found = Twins.either(
                            () -> readJoined(wanted, slice -> slice, scheduler),
                            () -> readJoined(wanted, Twins::of, scheduler))
                    .iterator();
            missing.forEach(i -> vectors[i] = found.next());
            return missing;
        });
        return Arrays.asList(vectors);
    }

    private List<DeletionVector> readJoined(List<Slice> ofOnePack, UnaryOperator<Slice> copy, Scheduler scheduler) {
        Iterator<ByteBuffer> fetched = JoinedReads.DISTANT
                .read(
                        store,
                        null,
                        ofOnePack.stream()
                                .filter(VectorReader::isShort)
                                .map(copy)
                                .toList(),
                        scheduler)
                .iterator();
        return ofOnePack.stream()
                .map(slice -> {
                    if (!isShort(slice)) {
                        return read(slice);
                    }
                    ByteBuffer bytes = fetched.next();
                    return read(
                            slice,
                            () -> DeletionVector.decode(
                                    Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit()),
                                    slice.location()));
                })
                .toList();
    }

    private static boolean isShort(Slice slice) {
        return slice.length() <= DeletionVector.WINDOW_BYTES;
    }

    private DeletionVector fetch(Slice slice) {
        try (ReadRoom room = ReadRoom.ofReader(scheduler)) {
            return DeletionVector.read(store, slice, room);
        }
    }

    private DeletionVector read(Slice slice, Supplier<DeletionVector> load) {
        return cache.get(new VectorKey(slice), load::get, DeletionVector::memoryBytes);
    }
}
