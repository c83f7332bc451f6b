package io.tidemark.store;

import java.util.function.Supplier;

/** Marks a thread's reads as a few among thousands, so that a queue for the store can let others pass them. */
public final class BulkReads {
    private static final ThreadLocal<Boolean> MARKED = ThreadLocal.withInitial(() -> false);

    private BulkReads() {}

    public static <T> T during(Supplier<T> reads) {
        boolean before = MARKED.get();
        MARKED.set(true);
        try {
            return reads.get();
        } finally {
            MARKED.set(before);
        }
    }

    public static boolean onThisThread() {
        return MARKED.get();
    }
}
