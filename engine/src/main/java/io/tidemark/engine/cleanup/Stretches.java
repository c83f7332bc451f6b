package io.tidemark.engine.cleanup;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectStore;
import java.util.List;
import java.util.stream.Stream;

/** Divides the listing of a folder that may have an object for each of a table's files, so that no heap holds it whole. */
final class Stretches {
    /** A listed name takes up to 500 bytes in all its forms, so a stretch gets a thirty-second of the heap. */
    private static final long HEAP_PER_NAME = 16 << 10;

    private Stretches() {}

    static int length(Heap heap) {
        return Math.clamp(heap.sizeOf(HeapAccount.ALL) / HEAP_PER_NAME, 1000, Integer.MAX_VALUE);
    }

    static Stream<List<String>> of(ObjectStore store, String folder, Heap heap) {
        return ListPage.allOf(store, folder, length(heap));
    }
}
