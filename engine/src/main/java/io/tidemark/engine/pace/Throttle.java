package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Holds store traffic to a rate, which may change while callers wait. It spaces the requests, and limits those in flight. */
public final class Throttle {
    /** Bursts of reads wait at the window at any rate, which would raise one that is hardly used. */
    private static final double MOST_HELD_PER_USED = 2;

    private final Scheduler scheduler;
    private final Spacing spacing;
    private final RequestWindow window;

    public Throttle(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.spacing = new Spacing(scheduler);
        this.window = new RequestWindow(scheduler);
    }

    /** In {@link Load} a second. */
    public void setRate(double rate) {
        setSpacing(rate);
        window.setRate(rate);
    }

    /** For stores whose queues delay no write: any number of requests may be in flight. */
    public void setSpacing(double rate) {
        spacing.setRate(rate);
    }

    /** The share of the last moments for which the rate was the limit. */
    public double heldShare() {
        double used = spacing.heldShare();
        return Math.max(used, Math.min(window.heldShare(), MOST_HELD_PER_USED * used));
    }

    boolean limited() {
        return spacing.limited();
    }

    <T> T pass(double load, Supplier<T> request) {
        enter(load);
        try {
            return request.get();
        } finally {
            window.leave();
        }
    }

    void run(double load, Runnable request) {
        pass(load, () -> {
            request.run();
            return true;
        });
    }

    /** For a request that goes on in the background. */
    void begin(double load, Supplier<CompletableFuture<?>> request) {
        enter(load);
        CompletableFuture<?> ended = CompletableFuture.completedFuture(true);
        try {
            ended = request.get();
        } finally {
            ended.whenComplete((result, failure) -> window.leave());
        }
    }

    /** Charges for the bytes afterwards, since only the answer tells how many they are. */
    <T> T read(Supplier<T> request, ToLongFunction<T> bytes) {
        return pass(Load.REQUEST, () -> {
            long startNanos = scheduler.nanoTime();
            T result = request.get();
            double load = Load.ofReading(bytes.applyAsLong(result));
            spacing.charge(load);
            if (load < Load.REQUEST / 4) {
                window.smallReadTook(scheduler.nanoTime() - startNanos);
            }
            return result;
        });
    }

    private void enter(double load) {
        spacing.pay(load);
        scheduler.await(window.enter());
        scheduler.giveWay();
    }
}
