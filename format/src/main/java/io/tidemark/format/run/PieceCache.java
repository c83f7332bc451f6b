package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parts of pieces within a budget. The oldest go first. Safe to share. */
final class PieceCache {
    /** @param size what it takes of the budget */
    record Part(String location, long offset, int length, int size, Scratch.Kept bytes) {
        /** Takes over a buffer of {@link Buffers}, which costs no copy. */
        static Part inMemory(String location, long offset, byte[] buffer, int length) {
            return new Part(location, offset, length, buffer.length, new InMemory(buffer));
        }

        long end() {
            return offset + length;
        }
    }

    private static final class InMemory implements Scratch.Kept {
        private byte @Nullable [] buffer;

        InMemory(byte[] buffer) {
            this.buffer = buffer;
        }

        @Override
        public synchronized void read(int offset, byte[] target, int targetOffset, int length) throws IOException {
            if (buffer == null) {
                throw new IOException("The piece was let go");
            }
            System.arraycopy(buffer, offset, target, targetOffset, length);
        }

        @Override
        public synchronized void free() {
            Buffers.giveBack(Objects.requireNonNull(buffer));
            buffer = null;
        }
    }

    private static final Cleaner CLEANER = Cleaner.create();

    private final long budgetBytes;
    private final Heap.@Nullable Claim claim;
    private final Deque<Part> oldestFirst = new ArrayDeque<>();
    private final Map<String, NavigableMap<Long, Part>> byLocation = new HashMap<>();
    private long heldBytes;
    private boolean used;
    private boolean watched;

    /** @param claim null if the parts are not in the heap */
    PieceCache(long budgetBytes, Heap.@Nullable Claim claim) {
        this.claim = claim;
        this.budgetBytes = budgetBytes;
    }

    synchronized void add(Part part) {
        oldestFirst.add(part);
        byLocation.computeIfAbsent(part.location(), unused -> new TreeMap<>()).put(part.offset(), part);
        heldBytes += part.size();
        used = true;
        while (heldBytes > budgetBytes || (claim != null && !claim.raiseIfSpare(heldBytes))) {
            forget(oldestFirst.remove());
        }
        fitClaim();
    }

    /** Nothing closes a cache, so the collector gives back the claim of one that is dropped. */
    private void fitClaim() {
        if (claim != null) {
            claim.set(heldBytes);
            if (!watched) {
                watched = true;
                CLEANER.register(this, claim::close);
            }
        }
    }

    /** Lets everything go, unless something was added or found since the last call. */
    synchronized void forgetIfUnused() {
        while (!used && !oldestFirst.isEmpty()) {
            forget(oldestFirst.remove());
        }
        used = false;
        fitClaim();
    }

    /** The parts that hold all of the slice, in order, or none. They may be freed at any time. */
    synchronized List<Part> find(Slice slice) {
        NavigableMap<Long, Part> parts = byLocation.get(slice.location());
        List<Part> found = new ArrayList<>();
        for (long offset = slice.offset(); offset - slice.offset() < slice.length(); ) {
            Map.Entry<Long, Part> next = parts == null ? null : parts.floorEntry(offset);
            if (next == null || offset >= next.getValue().end()) {
                return List.of();
            }
            found.add(next.getValue());
            offset = next.getValue().end();
        }
        used |= !found.isEmpty();
        return found;
    }

    private void forget(Part part) {
        NavigableMap<Long, Part> parts = Objects.requireNonNull(byLocation.get(part.location()));
        parts.remove(part.offset());
        if (parts.isEmpty()) {
            byLocation.remove(part.location());
        }
        heldBytes -= part.size();
        part.bytes().free();
    }
}
