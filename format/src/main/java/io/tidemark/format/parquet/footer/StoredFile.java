package io.tidemark.format.parquet.footer;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapRoom;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import org.jspecify.annotations.Nullable;

/** One version of one file in the store. */
public record StoredFile(
        ObjectStore store, String location, @Nullable String etag) {
    public byte[] read(long start, long end) {
        byte[] bytes = new byte[Math.toIntExact(end - start)];
        read(start, bytes, 0, bytes.length);
        return bytes;
    }

    public void read(long start, byte[] target, int targetOffset, int length) {
        store.read(new Slice(location, start, length), etag, target, targetOffset);
    }

    public DamagedObjectException damaged(Leaf leaf, String problem, @Nullable Throwable cause) {
        return new DamagedObjectException(location, "in column '" + leaf.name() + "', " + problem, cause);
    }

    /** The allowance of one reader of this file's pages. */
    public Allowance heapRoom() {
        return new HeapRoom("the decoded pages", location);
    }
}
