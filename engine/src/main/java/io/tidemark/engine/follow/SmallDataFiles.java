package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A {@link TakeIn} reads a few small files whole. Here the request for such a file's footer brings all of it. */
final class SmallDataFiles extends ForwardingStore {
    private final Map<String, Integer> sizes = new HashMap<>();

    SmallDataFiles(ObjectStore store, List<SourceFile> files) {
        super(store);
        long left = BlockSums.SMALL_FILE_BYTES;
        for (SourceFile file : files) {
            if (file.holdsRows() && file.size() > 0 && file.size() <= left) {
                sizes.put(file.location(), (int) file.size());
                left -= file.size();
            }
        }
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return inner.readEnd(location, Math.max(bytes, sizes.getOrDefault(location, 0)));
    }
}
