package io.tidemark.core;

import java.util.function.Supplier;

/** Lets large pieces of work whose need is known take turns in an eighth of the process's heap. */
public final class HeapGate {
    public static final long CAPACITY = Runtime.getRuntime().maxMemory() / 8;

    private static final long FREE_BYTES = 4 << 20;
    private static final HeapShare SHARE = new HeapShare(CAPACITY);

    private HeapGate() {}

    /** Work that needs more than that runs alone, if the heap has room for it. */
    public static <T> T during(Scheduler scheduler, long bytes, String user, Supplier<T> work) {
        if (bytes <= FREE_BYTES) {
            return work.get();
        }
        return SHARE.during(scheduler, bytes, () -> {
            new HeapRoom(user).take(bytes);
            return work.get();
        });
    }
}
