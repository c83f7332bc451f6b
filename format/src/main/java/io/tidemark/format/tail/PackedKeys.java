package io.tidemark.format.tail;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tail's real keys for work on whole files, whose hits lie in nearly every commit. It reads packs in large chunks,
 * and keeps as many as its budget allows, until the heap is needed.
 */
public final class PackedKeys implements KeySource {
    private static final long CHUNK_BYTES = 8 << 20;
    private static final int PARALLEL_CHUNKS = 4;

    /** Consecutive parts of one pack. It is its own cache key. */
    private static final class Chunk implements CacheKey {
        final KeyGroup group;
        final int from;
        final int to;
        final boolean inBudget;

        Chunk(KeyGroup group, int from, int to, boolean inBudget) {
            this.group = group;
            this.from = from;
            this.to = to;
            this.inBudget = inBudget;
        }

        @Override
        public Origin origin() {
            return group.first().keys().slice();
        }
    }

    private record PartId(long instant, int part) {
        PartId(PartKeys part) {
            this(part.instant(), part.part());
        }
    }

    private record Place(Chunk chunk, int index) {}

    private final KeySetReader reader;
    private final ReadCache keptChunks;
    private final Map<PartId, Place> places = new HashMap<>();

    public PackedKeys(List<KeyGroup> groups, long budgetBytes, KeySetReader reader, Scheduler scheduler) {
        this.reader = reader;
        this.keptChunks = new ReadCache(scheduler, Long.MAX_VALUE);
        long room = budgetBytes;
        for (KeyGroup group : groups) {
            List<PartKeys> parts = group.pack() == null ? List.of() : group.parts();
            for (int from = 0, to = 0; from < parts.size(); from = to) {
                long bytes = 0;
                while (to < parts.size() && bytes < CHUNK_BYTES) {
                    bytes += KeyPack.keysLength(parts.get(to++));
                }
                room -= bytes;
                Chunk chunk = new Chunk(group, from, to, room >= 0);
                for (int i = from; i < to; i++) {
                    places.put(new PartId(parts.get(i)), new Place(chunk, i - from));
                }
            }
        }
    }

    /** The budget that keeps every chunk. */
    public static long bytesOf(List<KeyGroup> groups) {
        return groups.stream()
                .filter(group -> group.pack() != null)
                .flatMap(group -> group.parts().stream())
                .mapToLong(KeyPack::keysLength)
                .sum();
    }

    @Override
    public Map<PartKeys, List<byte[]>> keys(Map<PartKeys, int[]> positions, Scheduler scheduler) {
        Map<PartKeys, int[]> unpacked = new LinkedHashMap<>();
        Map<Chunk, List<PartKeys>> byChunk = new LinkedHashMap<>();
        positions.forEach((part, wanted) -> {
            Place place = places.get(new PartId(part));
            if (place == null) {
                unpacked.put(part, wanted);
            } else {
                byChunk.computeIfAbsent(place.chunk(), chunk -> new ArrayList<>())
                        .add(part);
            }
        });
        Map<PartKeys, List<byte[]>> found = new ConcurrentHashMap<>(reader.keys(unpacked, scheduler));
        scheduler.map(List.copyOf(byChunk.entrySet()), PARALLEL_CHUNKS, ofChunk -> {
            List<KeyBlocks> blocks = blocksOf(ofChunk.getKey(), scheduler);
            for (PartKeys part : ofChunk.getValue()) {
                scheduler.giveWay();
                int index = Objects.requireNonNull(places.get(new PartId(part))).index();
                found.put(part, blocks.get(index).keys(Objects.requireNonNull(positions.get(part))));
            }
            return ofChunk;
        });
        return found;
    }

    @Override
    public boolean replay(long instant, int part, Consumer<KeyBatch> consumer, Scheduler scheduler) {
        Place place = places.get(new PartId(instant, part));
        List<KeyBlocks> blocks = place == null ? null : kept(place.chunk(), scheduler);
        if (place == null || blocks == null) {
            return false;
        }
        blocks.get(place.index()).forEachBlock(consumer);
        return true;
    }

    private List<KeyBlocks> blocksOf(Chunk chunk, Scheduler scheduler) {
        return Objects.requireNonNullElseGet(kept(chunk, scheduler), () -> read(chunk, scheduler));
    }

    private @Nullable List<KeyBlocks> kept(Chunk chunk, Scheduler scheduler) {
        return chunk.inBudget
                ? keptChunks
                        .get(chunk, () -> new SoftReference<>(read(chunk, scheduler)), blocks -> 0)
                        .get()
                : null;
    }

    private List<KeyBlocks> read(Chunk chunk, Scheduler scheduler) {
        return reader.blocks(chunk.group, chunk.from, chunk.to, scheduler);
    }
}
