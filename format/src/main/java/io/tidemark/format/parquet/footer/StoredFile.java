package io.tidemark.format.parquet.footer;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.function.Function;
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

    /** For one reader of this file's pages. */
    public HeapLimit limitOfPages() {
        return new HeapLimit("the decoded pages", location);
    }

    /** Gives one reader of this file's pages its memory, until it returns. */
    public <T> T withRoomForPages(Scheduler scheduler, Function<Allowance, T> reader) {
        try (ReadRoom room = ReadRoom.ofReader(scheduler)) {
            return reader.apply(limitOfPages().on(room));
        }
    }
}
