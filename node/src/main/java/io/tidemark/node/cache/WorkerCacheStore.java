package io.tidemark.node.cache;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.cache.DiskCache;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A distant store behind a worker's own disk cache. Large lookups give a file to the same worker each time. */
public final class WorkerCacheStore extends ForwardingStore {
    private final DiskCache disk;

    public WorkerCacheStore(ObjectStore inner, DiskCache disk) {
        super(inner);
        this.disk = disk;
    }

    @Override
    public void eraseCached(@Nullable String alsoFrom) {
        disk.erase(alsoFrom);
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        return CachedParts.worthCaching(excerpt)
                ? new CachedParts(excerpt, disk.read(excerpt)).completeFrom(inner, scheduler)
                : inner.readParts(excerpt, scheduler);
    }
}
