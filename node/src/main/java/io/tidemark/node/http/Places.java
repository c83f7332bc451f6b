package io.tidemark.node.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The places of one lane. A request that waits for one holds no thread. */
final class Places {
    private static final CompletableFuture<Boolean> GRANTED = CompletableFuture.completedFuture(true);

    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private int free;

    Places(int count) {
        this.free = count;
    }

    synchronized boolean tryTake() {
        boolean taken = free > 0;
        free -= taken ? 1 : 0;
        return taken;
    }

    /** Tells whether a place came in time. The first to ask is the first to get one. */
    synchronized CompletableFuture<Boolean> take(Duration patience) {
        if (tryTake()) {
            return GRANTED;
        }
        while (!waiting.isEmpty() && waiting.getFirst().isDone()) {
            var unused = waiting.removeFirst();
        }
        waiting.addLast(
                new CompletableFuture<Boolean>().completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS));
        return waiting.getLast();
    }

    void giveBack() {
        CompletableFuture<Boolean> next;
        do {
            next = nextOrFree();
        } while (next != null && !next.complete(true));
    }

    private synchronized @Nullable CompletableFuture<Boolean> nextOrFree() {
        free += waiting.isEmpty() ? 1 : 0;
        return waiting.poll();
    }
}
