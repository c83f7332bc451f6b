package io.tidemark.node.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The places of one lane. A request that waits for one holds no thread. */
final class Places {
    /** More than one, so that the requests in progress can grow again. */
    private static final int HANDED_ON_AT_ONCE = 2;

    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private final BooleanSupplier coresAreCrowded;
    private int free;

    /** @param coresAreCrowded more requests would then only wait for a core, each on a thread of its own */
    Places(int count, BooleanSupplier coresAreCrowded) {
        this.free = count;
        this.coresAreCrowded = coresAreCrowded;
    }

    synchronized boolean areAllTaken() {
        return free == 0;
    }

    synchronized boolean tryTake() {
        return !isAwaited() && !coresAreCrowded.getAsBoolean() && takeAny();
    }

    /** Tells whether a place came in time. The first to ask is the first to get one. */
    CompletableFuture<Boolean> take(Duration patience) {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        synchronized (this) {
            waiting.addLast(turn);
        }
        handOn();
        return turn.completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
                .thenApply(granted -> granted || takeAny());
    }

    void giveBack() {
        release();
        handOn();
    }

    private void handOn() {
        for (int handed = 0; handed < HANDED_ON_AT_ONCE && takeForNext() instanceof CompletableFuture<Boolean> next; ) {
            if (next.complete(true)) {
                handed++;
            } else {
                release();
            }
        }
    }

    private synchronized @Nullable CompletableFuture<Boolean> takeForNext() {
        return isAwaited() && !coresAreCrowded.getAsBoolean() && takeAny() ? waiting.removeFirst() : null;
    }

    private boolean isAwaited() {
        while (!waiting.isEmpty() && waiting.getFirst().isDone()) {
            var unused = waiting.removeFirst();
        }
        return !waiting.isEmpty();
    }

    private synchronized boolean takeAny() {
        boolean taken = free > 0;
        free -= taken ? 1 : 0;
        return taken;
    }

    private synchronized void release() {
        free++;
    }
}
