package io.tidemark.node.cache;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parts of an excerpt as a disk cache has them, with null for each miss. */
record CachedParts(Excerpt excerpt, List<byte @Nullable []> found) {
    /** Larger reads cost the store little for each byte. */
    private static final long MOST_BYTES = 4 << 20;

    static boolean worthCaching(Excerpt excerpt) {
        return !excerpt.parts().isEmpty()
                && excerpt.parts().stream().mapToDouble(Slice::length).sum() <= MOST_BYTES;
    }

    Excerpt missing() {
        return excerpt.withParts(IntStream.range(0, found.size())
                .filter(i -> found.get(i) == null)
                .mapToObj(excerpt.parts()::get)
                .toList());
    }

    List<ByteBuffer> completeFrom(ObjectStore store, Scheduler scheduler) {
        Iterator<ByteBuffer> read = store.readParts(missing(), scheduler).iterator();
        return found.stream()
                .map(bytes -> bytes != null ? ByteBuffer.wrap(bytes) : read.next())
                .toList();
    }
}
