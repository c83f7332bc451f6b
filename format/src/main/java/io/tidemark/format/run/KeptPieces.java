package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A store that remembers the last pieces that this process wrote, so that merges need not read them
 * back. It takes over the buffers that were sent, which costs no copy. The store stays the only durable place.
 */
final class KeptPieces extends ForwardingStore {
    private static final byte[] NONE = {};

    private record Part(String location, long offset, byte[] buffer, int length) {}

    private final long budgetBytes;
    private final Deque<Part> oldestFirst = new ArrayDeque<>();
    private final Map<String, NavigableMap<Long, Part>> byLocation = new HashMap<>();
    private long heldBytes;
    private boolean used;

    KeptPieces(ObjectStore store, long budgetBytes) {
        super(store);
        this.budgetBytes = budgetBytes;
    }

    /** Takes a buffer of {@link Buffers} that holds an object's bytes from that offset on. */
    synchronized void keep(String location, long offset, byte[] buffer, int length) {
        Part part = new Part(location, offset, buffer, length);
        oldestFirst.add(part);
        byLocation.computeIfAbsent(location, unused -> new TreeMap<>()).put(offset, part);
        heldBytes += buffer.length;
        used = true;
        while (heldBytes > budgetBytes) {
            forget(oldestFirst.remove());
        }
    }

    /** Lets everything go, unless something was kept or read from memory since the last call. */
    synchronized void forgetIfUnused() {
        while (!used && !oldestFirst.isEmpty()) {
            forget(oldestFirst.remove());
        }
        used = false;
    }

    private void forget(Part part) {
        NavigableMap<Long, Part> parts = Objects.requireNonNull(byLocation.get(part.location()));
        parts.remove(part.offset());
        if (parts.isEmpty()) {
            byLocation.remove(part.location());
        }
        heldBytes -= part.buffer().length;
        Buffers.giveBack(part.buffer());
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (!copy(slice, target, targetOffset)) {
            inner.read(slice, etag, target, targetOffset);
        }
    }

    /** The slice's bytes, or none unless all of them are here. */
    synchronized byte[] kept(Slice slice) {
        NavigableMap<Long, Part> parts = byLocation.get(slice.location());
        if (parts == null || slice.offset() < parts.firstKey() || slice.length() < 0) {
            return NONE;
        }
        Part last = parts.lastEntry().getValue();
        if (slice.length() > last.offset() + last.length() - slice.offset()) {
            return NONE;
        }
        byte[] bytes = new byte[(int) slice.length()];
        return copy(slice, bytes, 0) ? bytes : NONE;
    }

    /** Returns false unless all of the slice is here. */
    private synchronized boolean copy(Slice slice, byte[] target, int targetOffset) {
        NavigableMap<Long, Part> parts = byLocation.get(slice.location());
        for (int copied = 0; copied < slice.length(); ) {
            long offset = slice.offset() + copied;
            Map.Entry<Long, Part> found = parts == null ? null : parts.floorEntry(offset);
            if (found == null || offset >= found.getKey() + found.getValue().length()) {
                return false;
            }
            Part part = found.getValue();
            int skipped = (int) (offset - part.offset());
            int length = (int) Math.min(slice.length() - copied, part.length() - skipped);
            System.arraycopy(part.buffer(), skipped, target, targetOffset + copied, length);
            copied += length;
            used = true;
        }
        return true;
    }
}
