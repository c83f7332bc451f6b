package io.tidemark.store.wrapper;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Adds a log-normal delay to each request, so that a local store can stand in for a distant one in benchmarks. */
public final class DelayedStore extends ForwardingStore {
    private static final double STANDARD_NORMAL_P99 = 2.326;

    private final Scheduler scheduler;
    private final long medianNanos;
    private final double sigma;

    public DelayedStore(ObjectStore inner, Scheduler scheduler, Duration median, Duration p99) {
        super(inner);
        if (median.isNegative() || median.isZero() || p99.compareTo(median) < 0) {
            throw ErrorCode.INVALID.error(
                    "Invalid store delay " + median + " with p99 " + p99 + ": it must be positive and at most its p99");
        }
        this.scheduler = scheduler;
        this.medianNanos = median.toNanos();
        this.sigma = Math.log((double) p99.toNanos() / medianNanos) / STANDARD_NORMAL_P99;
    }

    /** 30 ms at the median and 150 ms at p99. */
    public static DelayedStore likeS3(ObjectStore inner, Scheduler scheduler) {
        return new DelayedStore(inner, scheduler, Duration.ofMillis(30), Duration.ofMillis(150));
    }

    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        long start = System.nanoTime();
        LAST.set("");
        scheduler.sleep(Duration.ofNanos(
                (long) (medianNanos * Math.exp(sigma * scheduler.random().nextGaussian()))));
        try {
            return request.get();
        } finally {
            io.tidemark.core.Trace.note("D" + kind, LAST.get(), start, 0, 0);
        }
    }

    private static final ThreadLocal<String> LAST = new ThreadLocal<>();

    @Override
    protected ObjectStore holder(String location) {
        LAST.set(location);
        return inner;
    }
}
