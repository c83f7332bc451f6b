package io.tidemark.core;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Lets large pieces of work whose need is known take turns in an eighth of the process's heap. */
public final class HeapGate {
    public static final long CAPACITY = Runtime.getRuntime().maxMemory() / 8;

    private static final long FREE_BYTES = 4 << 20;
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final AtomicLong HELD = new AtomicLong();

    private HeapGate() {}

    /** Work that needs more than that runs alone, if the heap has room for it. */
    public static <T> T during(Scheduler scheduler, long bytes, String user, Supplier<T> work) {
        if (bytes <= FREE_BYTES) {
            return work.get();
        }
        long share = Math.min(bytes, CAPACITY);
        while (HELD.getAndUpdate(held -> held + share <= CAPACITY ? held + share : held) + share > CAPACITY) {
            scheduler.sleep(PAUSE);
        }
        try {
            new HeapRoom(user).take(bytes);
            return work.get();
        } finally {
            HELD.addAndGet(-share);
        }
    }
}
