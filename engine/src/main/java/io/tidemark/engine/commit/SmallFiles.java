package io.tidemark.engine.commit;

import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One commit's way to its files. It reads every page of a small file and then its keys, so this fetches such a file whole
 * and once, up to a total. The bytes serve only reads that ask for their version.
 */
final class SmallFiles extends ForwardingStore {
    private record Version(String location, @Nullable String etag) {}

    private final Map<Version, Long> sizes = new ConcurrentHashMap<>();
    private final Map<Version, byte[]> contents = new ConcurrentHashMap<>();
    private long roomBytes = BlockSums.SMALL_FILE_BYTES;

    SmallFiles(ObjectStore inner) {
        super(inner);
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        Optional<ObjectInfo> found = super.stat(location);
        found.ifPresent(this::admit);
        return found;
    }

    private synchronized void admit(ObjectInfo file) {
        if (file.size() <= roomBytes
                && sizes.putIfAbsent(new Version(file.location(), file.etag()), file.size()) == null) {
            roomBytes -= file.size();
        }
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        Version version = new Version(slice.location(), etag);
        Long size = sizes.get(version);
        if (size == null || slice.offset() + slice.length() > size) {
            super.read(slice, etag, target, targetOffset);
            return;
        }
        byte[] whole = contents.get(version);
        if (whole == null) {
            whole = inner.read(new Slice(slice.location(), 0, size), etag);
            contents.put(version, whole);
        }
        System.arraycopy(whole, (int) slice.offset(), target, targetOffset, (int) slice.length());
    }
}
