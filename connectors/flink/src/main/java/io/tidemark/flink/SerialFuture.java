package io.tidemark.flink;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs Flink's callback under a lock, on whichever thread that falls. Flink copies all of a task's results with one serializer,
 * whose buffers for arrays and maps are not safe to share.
 */
final class SerialFuture<T> extends CompletableFuture<T> {
    private final Object lock;
    private final Consumer<Throwable> unheard;

    SerialFuture(Object lock, Consumer<Throwable> unheard) {
        this.lock = lock;
        this.unheard = unheard;
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenComplete((value, failure) -> {
            synchronized (lock) {
                action.accept(value, failure);
            }
        });
    }

    /** Flink calls this under a hint to retry, and would take a failure for no match. So it hears of none. */
    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenCompleteAsync((value, failure) -> {
            if (failure == null) {
                action.accept(value, null);
            } else {
                unheard.accept(failure);
            }
        });
    }
}
