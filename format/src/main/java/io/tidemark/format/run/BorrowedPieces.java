package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Stands in for the keeper of pieces that this process does not have. It reads them from the store in chunks, each of which
 * serves the small slices of many merges, since those go through the keys in order. Safe to share. See
 * journal/decisions/workers-that-die.md.
 */
final class BorrowedPieces {
    private static final Pattern PIECE = Pattern.compile("tables/[^./]+/work/[^./]+\\.run");
    private static final int CHUNKS_IN_THE_BUDGET = 1024;
    private static final int LEAST_CHUNK_BYTES = 32 << 10;
    private static final int MOST_CHUNK_BYTES = 1 << 20;
    private static final int PARALLEL_READS = 32;

    /** With more pieces than chunks fit, each would be gone before its second use. */
    private static final int MOST_BYTES_READ_PER_BYTE_ASKED = 4;

    private record Chunk(String location, long offset) {}

    private final ObjectStore store;
    private final PieceCache cache;
    private final long budgetBytes;
    private final int chunkBytes;
    private final Map<String, Long> lengths = new ConcurrentHashMap<>();
    private final Map<Chunk, CompletableFuture<Boolean>> loading = new HashMap<>();
    private long creditBytes;

    BorrowedPieces(ObjectStore store, PieceCache cache, long budgetBytes) {
        this.store = store;
        this.cache = cache;
        this.budgetBytes = budgetBytes;
        this.chunkBytes = (int) Math.min(
                MOST_CHUNK_BYTES, Math.max(LEAST_CHUNK_BYTES, Long.highestOneBit(budgetBytes / CHUNKS_IN_THE_BUDGET)));
        this.creditBytes = budgetBytes;
    }

    /** A larger slice, or any of a near store, is best read by the one who needs it. */
    boolean suits(Slice slice) {
        return !store.distance().near() && slice.length() > 0 && slice.length() <= chunkBytes / 2;
    }

    /** It leaves out what it cannot or should not read. */
    void load(List<Slice> slices, Scheduler scheduler) {
        List<Slice> wanted = slices.stream()
                .filter(slice -> suits(slice) && slice.offset() >= 0)
                .filter(slice -> PIECE.matcher(slice.location()).matches())
                .toList();
        earn(wanted.stream().mapToLong(Slice::length).sum());
        List<Chunk> chunks = wanted.stream()
                .flatMap(slice -> LongStream.of(slice.offset(), slice.offset() + slice.length() - 1)
                        .mapToObj(at -> new Chunk(slice.location(), at - at % chunkBytes)))
                .distinct()
                .filter(chunk -> !has(chunk))
                .toList();
        scheduler.map(chunks, PARALLEL_READS, chunk -> loadOnce(chunk, scheduler));
    }

    List<PieceCache.Part> find(Slice slice) {
        return cache.find(slice);
    }

    void forgetIfUnused() {
        cache.forgetIfUnused();
        lengths.clear();
    }

    private synchronized void earn(long askedBytes) {
        creditBytes = Math.min(budgetBytes, creditBytes + MOST_BYTES_READ_PER_BYTE_ASKED * askedBytes);
    }

    private boolean has(Chunk chunk) {
        return !cache.find(new Slice(chunk.location(), chunk.offset(), 1)).isEmpty();
    }

    private boolean loadOnce(Chunk chunk, Scheduler scheduler) {
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> earlier;
        synchronized (this) {
            earlier = loading.get(chunk);
            if (earlier == null) {
                if (has(chunk) || creditBytes < chunkBytes) {
                    return false;
                }
                creditBytes -= chunkBytes;
                loading.put(chunk, own);
            }
        }
        if (earlier != null) {
            return scheduler.await(earlier);
        }
        try {
            return read(chunk);
        } catch (TidemarkException leftToTheMerge) {
            return false;
        } finally {
            synchronized (this) {
                loading.remove(chunk);
            }
            own.complete(true);
        }
    }

    private boolean read(Chunk chunk) {
        long length = Math.min(chunkBytes, lengthOf(chunk.location()) - chunk.offset());
        if (chunk.offset() < 0 || length <= 0) {
            return false;
        }
        byte[] buffer = Buffers.take((int) length);
        store.read(new Slice(chunk.location(), chunk.offset(), length), null, buffer, 0);
        cache.add(PieceCache.Part.inMemory(chunk.location(), chunk.offset(), buffer, (int) length));
        return true;
    }

    private long lengthOf(String location) {
        Long known = lengths.get(location);
        if (known != null) {
            return known;
        }
        long length = store.stat(location)
                .orElseThrow(() -> new MissingObjectException(location))
                .size();
        lengths.put(location, length);
        return length;
    }
}
