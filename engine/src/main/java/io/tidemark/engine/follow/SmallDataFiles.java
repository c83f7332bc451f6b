package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A {@link TakeIn} reads a few small files whole. Here the request for such a file's footer brings all of it, and that for a larger one's is generous enough for a wide table. */
final class SmallDataFiles extends ForwardingStore {
    private static final int MOST_FILES_WITH_LONG_ENDS = 32;

    private final Map<String, Integer> sizes = new HashMap<>();

    SmallDataFiles(ObjectStore store, List<SourceFile> files) {
        super(store);
        long left = BlockSums.SMALL_FILE_BYTES;
        for (SourceFile file : files) {
            if (file.holdsRows() && file.size() > 0 && file.size() <= left) {
                sizes.put(file.location(), (int) file.size());
                left -= file.size();
            } else if (file.holdsRows() && sizes.size() < MOST_FILES_WITH_LONG_ENDS) {
                sizes.put(file.location(), Trailer.MOST_FIRST_READ_BYTES);
            }
        }
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return inner.readEnd(location, Math.max(bytes, sizes.getOrDefault(location, 0)));
    }
}
