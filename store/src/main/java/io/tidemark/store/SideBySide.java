package io.tidemark.store;

import io.tidemark.core.Scheduler;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Asks many stores at once. All callers share a bounded number of threads, or those would number tables times stores. */
final class SideBySide {
    private static final int MOST_THREADS = 128;

    private final Scheduler scheduler;
    private final AtomicInteger spareThreads = new AtomicInteger(MOST_THREADS);

    SideBySide(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** With no thread to spare, the caller asks them in turn. */
    <S, T> List<T> map(List<S> stores, Function<S, T> request) {
        int wanted = Math.max(0, stores.size() - 1);
        int taken = Math.min(wanted, spareThreads.getAndUpdate(spare -> Math.max(0, spare - wanted)));
        try {
            return scheduler.map(stores, 1 + taken, request);
        } finally {
            spareThreads.addAndGet(taken);
        }
    }
}
