package io.tidemark.core;

import java.time.Duration;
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
    /** While the first in line has waited longer, a new request would only lengthen the wait of those after it. */
    private static final Duration LONGEST_QUEUE = Duration.ofSeconds(2);

    private static final class Turn extends CompletableFuture<Boolean> {
        final long askedNanos;

        Turn(long askedNanos) {
            this.askedNanos = askedNanos;
        }
    }

    private final Scheduler scheduler;
    private final Queue<Turn> beginning = new ArrayDeque<>();
    // These go first, because others may be waiting for what they load.
    private final Queue<Turn> resuming = new ArrayDeque<>();
    private final ThreadLocal<Boolean> holding = ThreadLocal.withInitial(() -> false);
    private int free;

    CpuPermits(Scheduler scheduler, int count) {
        this.scheduler = scheduler;
        this.free = count;
    }

    <T> T during(Supplier<T> work) {
        if (holding.get()) {
            return work.get();
        }
        begin();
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
            resume();
        }
    }

    private void begin() {
        Turn turn = enter(beginning, scheduler.deadline().canPass());
        try {
            while (turn != null && !scheduler.awaitInLine(turn, Deadline.LONGEST_IN_LINE)) {}
        } catch (RuntimeException e) {
            if (!withdraw(turn)) {
                giveUp();
            }
            throw e;
        }
        holding.set(true);
    }

    private void resume() {
        Turn turn = enter(resuming, false);
        if (turn != null) {
            turn.join();
        }
        holding.set(true);
    }

    /** False if it has been granted. */
    private synchronized boolean withdraw(@Nullable Turn turn) {
        return beginning.remove(turn);
    }

    private void giveUp() {
        holding.set(false);
        Turn next = leave();
        if (next != null) {
            next.complete(true);
        }
    }

    /** Null if a turn was free. */
    private synchronized @Nullable Turn enter(Queue<Turn> queue, boolean mayRefuse) {
        if (free > 0) {
            free--;
            return null;
        }
        Turn first = queue.peek();
        if (mayRefuse && first != null && scheduler.since(first.askedNanos).compareTo(LONGEST_QUEUE) > 0) {
            throw ErrorCode.UNAVAILABLE.error("This server is overloaded: lookups wait over "
                    + LONGEST_QUEUE.toSeconds() + " s for their turn. Try again, or use another server.");
        }
        Turn turn = new Turn(scheduler.nanoTime());
        queue.add(turn);
        return turn;
    }

    private synchronized @Nullable Turn leave() {
        Turn next = (resuming.isEmpty() ? beginning : resuming).poll();
        if (next == null) {
            free++;
        }
        return next;
    }
}
