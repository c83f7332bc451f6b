package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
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

    /** A buffer that was sent to the store. Taking it over costs no copy. */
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

    private final PieceSpace space;
    private final PieceCache memory;
    private final PieceCache disk;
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
        this.memory = new PieceCache(space.memoryBytes(), heap == null ? null : heap.claim(HeapAccount.BUILD_BUFFERS));
        this.disk = new PieceCache(space.diskBytes(), null);
    }

    ObjectStore inner() {
        return inner;
    }

    /** Takes a buffer of {@link Buffers} that holds an object's bytes from that offset on. */
    void keep(String location, long offset, byte[] buffer, int length) {
        memory.add(new PieceCache.Part(location, offset, length, buffer.length, new InMemory(buffer)));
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
        List<PieceCache.Part> inMemory = memory.find(slice);
        return inMemory.isEmpty() ? disk.find(slice) : inMemory;
    }
}
