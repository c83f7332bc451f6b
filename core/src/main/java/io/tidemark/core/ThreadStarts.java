package io.tidemark.core;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps the work for which the system has no thread, and offers it again until a thread is free. So no caller has to undo what it
 * noted before it started some work.
 */
final class ThreadStarts {
    /** By then the threads that there are may all be waiting for this work, and only a restart helps. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration BETWEEN_OFFERS = Duration.ofMillis(10);

    private record Kept(Executor pool, Runnable work, long sinceNanos) {}

    private final LongSupplier clock;
    private final BiConsumer<Duration, Runnable> timer;
    private final Deque<Kept> kept = new ArrayDeque<>();

    /** @param timer runs its work on a thread that it has already */
    ThreadStarts(LongSupplier clock, BiConsumer<Duration, Runnable> timer) {
        this.clock = clock;
        this.timer = timer;
    }

    void start(Executor pool, Runnable work) {
        try {
            pool.execute(work);
        } catch (OutOfMemoryError noThread) {
            keep(new Kept(pool, work, clock.getAsLong()));
        }
    }

    private synchronized void keep(Kept work) {
        kept.addLast(work);
        if (kept.size() == 1) {
            timer.accept(BETWEEN_OFFERS, this::offerAgain);
        }
    }

    private synchronized void offerAgain() {
        while (!kept.isEmpty()) {
            Kept oldest = kept.getFirst();
            try {
                oldest.pool.execute(oldest.work);
            } catch (RejectedExecutionException stopping) {
                // The process is stopping, as for work that was still on the timer.
            } catch (OutOfMemoryError noThread) {
                timer.accept(BETWEEN_OFFERS, this::offerAgain);
                if (clock.getAsLong() - oldest.sinceNanos >= PATIENCE.toNanos()) {
                    throw noThread;
                }
                return;
            }
            kept.removeFirst();
        }
    }
}
