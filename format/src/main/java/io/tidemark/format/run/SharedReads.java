package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The store as a pass sees it that reads the same files for several indexes in turn. A read also brings the ranges beside it that
 * later indexes want, and keeps them for those. What does not fit the memory is read again.
 */
final class SharedReads extends ForwardingStore {
    private static final long MOST_KEPT_BYTES = 256 << 20;

    private record Version(String location, @Nullable String etag) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Kept(Slice slice, byte[] bytes) {}

    private final Heap.Claim memory;
    private final Map<Version, Set<Slice>> wanted = new HashMap<>();
    private final Map<Version, List<Kept>> kept = new HashMap<>();
    private long claimedBytes;
    private boolean closed;

    SharedReads(ObjectStore store, Heap heap) {
        super(store);
        this.memory = heap.claim(HeapAccount.SORTS);
    }

    synchronized void wantLater(ParquetSource file, List<Slice> ranges) {
        Version version = new Version(file.location(), file.etag());
        ranges.stream()
                .filter(range -> holding(version, range).isEmpty())
                .forEach(wanted.computeIfAbsent(version, unused -> new LinkedHashSet<>())::add);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        Version version = new Version(slice.location(), etag);
        if (copyKept(version, slice, target, targetOffset)) {
            return;
        }
        List<Slice> neighbours = claimBeside(version, slice);
        if (neighbours.isEmpty()) {
            inner.read(slice, etag, target, targetOffset);
            return;
        }
        Slice span = neighbours.stream().reduce(slice, SharedReads::spanning);
        Kept all = new Kept(span, Buffers.take(Math.toIntExact(span.length())));
        inner.read(span, etag, all.bytes, 0);
        copy(all, slice, target, targetOffset);
        for (Slice neighbour : neighbours) {
            Kept part = new Kept(neighbour, Buffers.take((int) neighbour.length()));
            copy(all, neighbour, part.bytes, 0);
            keep(version, part);
        }
        Buffers.giveBack(all.bytes);
    }

    /** Lets the kept bytes go, and leaves the store open. */
    @Override
    public synchronized void close() {
        closed = true;
        kept.values().forEach(parts -> parts.forEach(part -> Buffers.giveBack(part.bytes)));
        kept.clear();
        memory.close();
    }

    private synchronized List<Slice> claimBeside(Version version, Slice slice) {
        List<Slice> claimed = new ArrayList<>();
        Set<Slice> ranges = wanted.get(version);
        if (ranges == null || closed) {
            return claimed;
        }
        Slice span = slice;
        for (Slice range : ranges.stream()
                .sorted(Comparator.comparingLong(other -> gap(slice, other)))
                .toList()) {
            long bytes = claimedBytes + range.length();
            if (gap(span, range)
                            <= distance()
                                    .reads()
                                    .inBulk((span.length() + range.length()) / 2)
                                    .maxGapBytes()
                    && bytes <= MOST_KEPT_BYTES
                    && memory.raiseTowards(bytes) >= bytes) {
                claimedBytes = bytes;
                span = spanning(span, range);
                ranges.remove(range);
                claimed.add(range);
            }
        }
        return claimed;
    }

    private synchronized void keep(Version version, Kept part) {
        kept.computeIfAbsent(version, unused -> new ArrayList<>()).add(part);
    }

    private synchronized boolean copyKept(Version version, Slice slice, byte[] target, int targetOffset) {
        Optional<Kept> found = holding(version, slice);
        found.ifPresent(part -> copy(part, slice, target, targetOffset));
        return found.isPresent();
    }

    private Optional<Kept> holding(Version version, Slice slice) {
        return kept.getOrDefault(version, List.of()).stream()
                .filter(part -> spanning(part.slice, slice).equals(part.slice))
                .findFirst();
    }

    private static void copy(Kept source, Slice slice, byte[] target, int targetOffset) {
        System.arraycopy(source.bytes, (int) (slice.offset() - source.slice.offset()), target, targetOffset, (int)
                slice.length());
    }

    /** Negative if they overlap. */
    private static long gap(Slice one, Slice other) {
        return spanning(one, other).length() - one.length() - other.length();
    }

    private static Slice spanning(Slice one, Slice other) {
        long start = Math.min(one.offset(), other.offset());
        return new Slice(
                one.location(), start, Math.max(one.offset() + one.length(), other.offset() + other.length()) - start);
    }
}
