package io.tidemark.core;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** Says that something has changed, so that nobody has to poll for it. */
public final class Signal {
    /** Ends a watch. */
    public interface Watch extends AutoCloseable {
        @Override
        void close();
    }

    private final List<Runnable> watchers = new CopyOnWriteArrayList<>();

    public void raise() {
        watchers.forEach(Runnable::run);
    }

    /** The watcher runs at once, and then on each thread that raises the signal. It must be brief, and must not wait or throw. */
    public Watch watch(Runnable watcher) {
        watchers.add(watcher);
        watcher.run();
        return () -> watchers.remove(watcher);
    }

    /** Tests the condition on the caller's thread, now and after each signal. Returns false if the time runs out first. */
    public boolean await(Scheduler scheduler, Duration longest, BooleanSupplier condition) {
        long startNanos = scheduler.nanoTime();
        while (true) {
            CompletableFuture<Boolean> raised = new CompletableFuture<>();
            Runnable wake = () -> raised.complete(true);
            watchers.add(wake);
            try {
                if (condition.getAsBoolean()) {
                    return true;
                }
                Duration left = longest.minus(scheduler.since(startNanos));
                if (left.isNegative() || !scheduler.awaitWhileWanted(raised, left)) {
                    return false;
                }
            } finally {
                watchers.remove(wake);
            }
        }
    }
}
