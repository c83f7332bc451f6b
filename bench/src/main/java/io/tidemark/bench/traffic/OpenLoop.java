package io.tidemark.bench.traffic;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Starts numbered operations when they are due, however slow earlier ones are. */
public final class OpenLoop {
    // Past this the loop falls behind, which still shows, because latency counts from the due time.
    private static final int MAX_RUNNING = 2_000;

    public interface Operation {
        void run(int number, long dueNanos);
    }

    private final Scheduler scheduler;
    private final Semaphore slots = new Semaphore(MAX_RUNNING);
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private final CompletableFuture<?> dispatcher;

    public OpenLoop(
            Scheduler scheduler, IntFunction<Duration> due, Operation operation, Consumer<Throwable> onFailure) {
        this.scheduler = scheduler;
        long start = System.nanoTime();
        this.dispatcher = scheduler.start(() -> {
            for (int next = 0; ; next++) {
                int number = next;
                long dueNanos = start + due.apply(number).toNanos();
                if (scheduler.awaitDone(stopping, Duration.ofNanos(dueNanos - System.nanoTime()))) {
                    return;
                }
                slots.acquireUninterruptibly();
                var unused = scheduler
                        .start(() -> operation.run(number, dueNanos))
                        .whenComplete((done, failure) -> {
                            if (failure != null) {
                                onFailure.accept(Objects.requireNonNullElse(failure.getCause(), failure));
                            }
                            slots.release();
                        });
            }
        });
    }

    /** Starts no more, and waits for those that are running. */
    public void stop() {
        stopping.complete(true);
        scheduler.await(dispatcher);
        slots.acquireUninterruptibly(MAX_RUNNING);
        slots.release(MAX_RUNNING);
    }
}
