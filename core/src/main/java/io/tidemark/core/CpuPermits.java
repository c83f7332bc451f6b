package io.tidemark.core;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few threads compute at once. The operating system shares cores among threads, so hundreds of requests
 * would leave next to nothing for the compiler, and a server that is overloaded while its code is cold would stay so.
 *
 * <p>A turn is handed straight to the next thread. With a fair semaphore each waiter has to run before the next wakes.
 */
final class CpuPermits {
    private final Queue<CompletableFuture<?>> beginning = new ArrayDeque<>();
    // These go first, because others may be waiting for what they load.
    private final Queue<CompletableFuture<?>> resuming = new ArrayDeque<>();
    private final ThreadLocal<Boolean> holding = ThreadLocal.withInitial(() -> false);
    private int free;

    CpuPermits(int count) {
        this.free = count;
    }

    <T> T during(Supplier<T> work) {
        if (holding.get()) {
            return work.get();
        }
        take(beginning);
        try {
            return work.get();
        } finally {
            giveUp();
        }
    }

    <T> T without(Supplier<T> wait) {
        if (!holding.get()) {
            return wait.get();
        }
        giveUp();
        try {
            return wait.get();
        } finally {
            take(resuming);
        }
    }

    private void take(Queue<CompletableFuture<?>> queue) {
        CompletableFuture<?> turn = enter(queue);
        if (turn != null) {
            turn.join();
        }
        holding.set(true);
    }

    private void giveUp() {
        holding.set(false);
        CompletableFuture<?> next = leave();
        if (next != null) {
            next.complete(null);
        }
    }

    /** Null if a turn was free. */
    private synchronized @Nullable CompletableFuture<?> enter(Queue<CompletableFuture<?>> queue) {
        if (free > 0) {
            free--;
            return null;
        }
        CompletableFuture<?> turn = new CompletableFuture<>();
        queue.add(turn);
        return turn;
    }

    private synchronized @Nullable CompletableFuture<?> leave() {
        CompletableFuture<?> next = (resuming.isEmpty() ? beginning : resuming).poll();
        if (next == null) {
            free++;
        }
        return next;
    }
}
