package io.tidemark.core;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A part of the heap in which work takes turns. Work that has a turn must not wait for another in the same share. */
public final class HeapShare {
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final long capacity;
    private final AtomicLong taken = new AtomicLong();

    public HeapShare(long capacity) {
        this.capacity = capacity;
    }

    /** Work that needs more than the capacity runs alone. */
    public <T> T during(Scheduler scheduler, long bytes, Supplier<T> work) {
        long share = Math.min(bytes, capacity);
        while (taken.getAndUpdate(held -> held + share <= capacity ? held + share : held) + share > capacity) {
            scheduler.sleep(PAUSE);
        }
        try {
            return work.get();
        } finally {
            taken.addAndGet(-share);
        }
    }
}
