package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store that remembers the last pieces that this process wrote, so that merges need not read them back. The store stays
 * the only durable place, and merges check what they read.
 */
public final class KeptPieces extends ForwardingStore {
    private static final Logger LOG = LoggerFactory.getLogger(KeptPieces.class);

    private final PieceSpace space;
    private final PieceCache memory;
    private final PieceCache disk;
    private final BorrowedPieces borrowed;
    private final PutTimes putTimes = new PutTimes(Duration.ofMillis(1500));
    private final AtomicBoolean warned = new AtomicBoolean();

    KeptPieces(ObjectStore store, long heapBytes) {
        this(store, PieceSpace.inHeap(heapBytes));
    }

    KeptPieces(ObjectStore store, PieceSpace space) {
        this(store, space, null);
    }

    /** @param heap counts the pieces that are kept in memory */
    KeptPieces(ObjectStore store, PieceSpace space, @Nullable Heap heap) {
        super(store);
        this.space = space;
        this.memory = inMemory(space, heap);
        this.disk = new PieceCache(space.diskBytes(), null);
        this.borrowed = new BorrowedPieces(store, inMemory(space, heap), space.memoryBytes());
    }

    private static PieceCache inMemory(PieceSpace space, @Nullable Heap heap) {
        return new PieceCache(space.memoryBytes(), heap == null ? null : heap.claim(HeapAccount.BUILD_BUFFERS));
    }

    PutTimes putTimes() {
        return putTimes;
    }

    ObjectStore inner() {
        return inner;
    }

    /** Takes a buffer of {@link Buffers} that holds an object's bytes from that offset on. */
    void keep(String location, long offset, byte[] buffer, int length) {
        memory.add(PieceCache.Part.inMemory(location, offset, buffer, length));
    }

    /** As {@link #keep}. */
    void keepOnDisk(String location, long offset, byte[] buffer, int length) {
        try {
            if (length <= space.diskBytes()) {
                disk.add(new PieceCache.Part(
                        location, offset, length, length, space.disk().keepCopy(buffer, length)));
            }
        } catch (IOException e) {
            if (warned.compareAndSet(false, true)) {
                LOG.warn("Cannot keep a build's pieces on the disk, so merges read the store: {}", e.toString());
            }
        }
        Buffers.giveBack(buffer);
    }

    /** Lets the pieces go, unless one was kept or read since the last call. */
    public void forgetIfUnused() {
        memory.forgetIfUnused();
        disk.forgetIfUnused();
        borrowed.forgetIfUnused();
    }

    /** Whether a worker that lacks the slice would {@link #borrow} it. */
    public boolean isWorthBorrowing(Slice slice) {
        return borrowed.suits(slice);
    }

    /** Tries to get those of the slices that it did not write, or has let go, from the store. */
    public void borrow(List<Slice> slices, Scheduler scheduler) {
        borrowed.load(
                slices.stream().filter(slice -> ownPartsOf(slice).isEmpty()).toList(), scheduler);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (!copy(slice, target, targetOffset)) {
            inner.read(slice, etag, target, targetOffset);
        }
    }

    /** Whether all of the slice is here, for now. */
    public boolean has(Slice slice) {
        return !partsOf(slice).isEmpty();
    }

    /** Returns false unless all of the slice is here. It never reads the store. */
    public boolean copy(Slice slice, byte[] target, int targetOffset) {
        List<PieceCache.Part> parts = partsOf(slice);
        try {
            for (PieceCache.Part part : parts) {
                long from = Math.max(slice.offset(), part.offset());
                long to = Math.min(slice.offset() + slice.length(), part.end());
                part.bytes()
                        .read((int) (from - part.offset()), target, targetOffset + (int) (from - slice.offset()), (int)
                                (to - from));
            }
        } catch (IOException lost) {
            return false;
        }
        return !parts.isEmpty();
    }

    private List<PieceCache.Part> partsOf(Slice slice) {
        List<PieceCache.Part> own = ownPartsOf(slice);
        return own.isEmpty() ? borrowed.find(slice) : own;
    }

    private List<PieceCache.Part> ownPartsOf(Slice slice) {
        List<PieceCache.Part> inMemory = memory.find(slice);
        return inMemory.isEmpty() ? disk.find(slice) : inMemory;
    }
}
