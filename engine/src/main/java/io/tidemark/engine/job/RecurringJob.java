package io.tidemark.engine.job;

import io.tidemark.engine.Lifetime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** See {@link Term#whenever}. */
record RecurringJob(
        Lifetime rounds, String what, BooleanSupplier due, Duration pause, Runnable step, AtomicBoolean running) {
    RecurringJob(Lifetime rounds, String what, BooleanSupplier due, Duration pause, Runnable step) {
        this(rounds, what, due, pause, step, new AtomicBoolean());
    }

    void startIfDue() {
        if (!running.get() && rounds.alive() && due.getAsBoolean() && running.compareAndSet(false, true)) {
            rounds.after(Duration.ZERO, this::runIfDue);
        }
    }

    private void runIfDue() {
        if (due.getAsBoolean()) {
            rounds.attempt(what, step);
            rounds.after(pause, this::runIfDue);
        } else {
            running.set(false);
            startIfDue();
        }
    }
}
