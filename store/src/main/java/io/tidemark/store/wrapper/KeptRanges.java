package io.tidemark.store.wrapper;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The store as one request sees it, whose checks each read the same keys. The first ranges that it reads cost no second request. */
public final class KeptRanges extends ForwardingStore {
    private static final long MOST_BYTES = 1 << 20;

    private record Range(Slice slice, @Nullable String etag) {}

    private final Map<Range, byte[]> kept = new ConcurrentHashMap<>();
    private final AtomicLong keptBytes = new AtomicLong();

    public KeptRanges(ObjectStore inner) {
        super(inner);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        Range range = new Range(slice, etag);
        byte[] bytes = kept.get(range);
        if (bytes != null) {
            System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
            return;
        }
        super.read(slice, etag, target, targetOffset);
        if (keptBytes.addAndGet(slice.length()) <= MOST_BYTES) {
            kept.put(range, Arrays.copyOfRange(target, targetOffset, targetOffset + (int) slice.length()));
        }
    }
}
