package io.tidemark.engine.job;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** See {@link Term#whenever}. */
record RecurringJob(Term term, String what, BooleanSupplier due, Duration pause, Runnable step, AtomicBoolean running) {
    RecurringJob(Term term, String what, BooleanSupplier due, Duration pause, Runnable step) {
        this(term, what, due, pause, step, new AtomicBoolean());
    }

    void startIfDue() {
        if (!running.get() && term.lifetime().alive() && due.getAsBoolean() && running.compareAndSet(false, true)) {
            term.scheduler().after(Duration.ZERO, this::run);
        }
    }

    private void run() {
        term.lifetime().attempt(what, step);
        term.scheduler().after(pause, () -> {
            running.set(false);
            startIfDue();
        });
    }
}
