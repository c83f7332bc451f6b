package io.tidemark.engine.build;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stored bytes that come with a task, which spares it the request for them. */
@SuppressWarnings("ArrayRecordComponent")
public record InlineBytes(Slice slice, byte[] bytes) {
    /** A store that answers reads of exactly these slices from memory. */
    static ObjectStore before(ObjectStore store, List<InlineBytes> enclosures) {
        Map<Slice, byte[]> enclosed =
                enclosures.stream().collect(Collectors.toMap(InlineBytes::slice, InlineBytes::bytes));
        return new ForwardingStore(store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                byte[] bytes = enclosed.get(slice);
                if (bytes == null) {
                    inner.read(slice, etag, target, targetOffset);
                } else {
                    System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
                }
            }
        };
    }
}
