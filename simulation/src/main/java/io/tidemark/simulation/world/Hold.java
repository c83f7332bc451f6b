package io.tidemark.simulation.world;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A named pause point: it stops the next matching call, just before it is sent, until it is released. */
public final class Hold {
    final Predicate<Call> matches;
    final CompletableFuture<Call> caught = new CompletableFuture<>();
    final CompletableFuture<Fate> released = new CompletableFuture<>();

    Hold(Predicate<Call> matches) {
        this.matches = matches;
    }

    public Call awaitCaught(Scheduler waiter) {
        Violation.unless(waiter.awaitDone(caught, Duration.ofMinutes(5)), () -> "No call reached the pause point");
        return waiter.await(caught);
    }

    public boolean isCaught() {
        return caught.isDone();
    }

    public void release() {
        release(Fate.DELIVERED);
    }

    public void release(Fate fate) {
        released.complete(fate);
    }
}
