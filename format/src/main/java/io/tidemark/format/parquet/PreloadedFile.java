package io.tidemark.format.parquet;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import org.jspecify.annotations.Nullable;

/** A store that has read one small file whole, so that its footer and its columns take one request together. */
public final class PreloadedFile extends ForwardingStore {
    private final String location;
    private final byte[] bytes;

    public PreloadedFile(ObjectStore store, ParquetSource file) {
        this(store, file.location(), load(store, file));
    }

    PreloadedFile(ObjectStore store, String location, byte[] bytes) {
        super(store);
        this.location = location;
        this.bytes = bytes;
    }

    private static byte[] load(ObjectStore store, ParquetSource file) {
        try {
            return store.read(new Slice(file.location(), 0, file.size()), file.etag());
        } catch (DamagedObjectException perhapsRestored) {
            // The reader's own requests tell a restored file from a damaged one.
            return new byte[0];
        }
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (slice.location().equals(location) && slice.offset() + slice.length() <= bytes.length) {
            System.arraycopy(bytes, (int) slice.offset(), target, targetOffset, (int) slice.length());
        } else {
            super.read(slice, etag, target, targetOffset);
        }
    }
}
