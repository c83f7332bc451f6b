package io.tidemark.flink;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Runs Flink's callback under a lock, on whichever thread that falls. Flink copies all of a task's results with one serializer,
 * whose buffers for arrays and maps are not safe to share.
 */
final class SerialFuture<T> extends CompletableFuture<T> {
    private final Object lock;

    SerialFuture(Object lock) {
        this.lock = lock;
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        return super.whenComplete((value, failure) -> {
            synchronized (lock) {
                action.accept(value, failure);
            }
        });
    }
}
