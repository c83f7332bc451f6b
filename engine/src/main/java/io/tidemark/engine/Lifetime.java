package io.tidemark.engine;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a component, and of the background loops that end with it. */
public final class Lifetime {
    private static final Logger LOG = LoggerFactory.getLogger(Lifetime.class);

    /** Starts work after a delay, as {@link Scheduler#after} does. */
    public interface Timer {
        void after(Duration delay, Runnable work);
    }

    private final Scheduler scheduler;
    private final Timer timer;

    /** The timer holds only a key, so a component that has ended is not kept in memory until its next step was due. */
    private final Map<Object, Runnable> pending;

    private final CompletableFuture<Void> ended;

    public Lifetime(Scheduler scheduler, CompletableFuture<Void> ended) {
        this(scheduler, ended, scheduler::after, new ConcurrentHashMap<>());
        var _ = ended.whenComplete((_, _) -> pending.clear());
    }

    private Lifetime(Scheduler scheduler, CompletableFuture<Void> ended, Timer timer, Map<Object, Runnable> pending) {
        this.scheduler = scheduler;
        this.ended = ended;
        this.timer = timer;
        this.pending = pending;
    }

    public Lifetime(Scheduler scheduler) {
        this(scheduler, new CompletableFuture<>());
    }

    /** The same life, whose steps that timer starts. */
    public Lifetime timedBy(Timer other) {
        return new Lifetime(scheduler, ended, other, pending);
    }

    /** Runs the work in the background, unless the life has ended by then. */
    public void after(Duration delay, Runnable work) {
        Object key = new Object();
        Map<Object, Runnable> steps = pending;
        steps.put(key, work);
        if (!alive()) {
            steps.remove(key);
            return;
        }
        timer.after(delay, () -> {
            if (steps.remove(key) instanceof Runnable step) {
                step.run();
            }
        });
    }

    public boolean alive() {
        return !ended.isDone();
    }

    public void end() {
        ended.complete(null);
    }

    /** Returns early, and false, when the life ends. */
    public boolean pause(Duration duration) {
        return !scheduler.awaitDone(ended, duration);
    }

    /** Runs a step in the background, now and then again after each pause. It holds no thread in between. */
    public void repeat(String what, Duration pause, Runnable step) {
        repeatWhile(() -> true, what, pause, step);
    }

    /** The pause is asked for after each step. */
    public void repeat(String what, Supplier<Duration> pause, Runnable step) {
        after(Duration.ZERO, () -> loop(() -> true, what, pause, step));
    }

    public void repeatWhile(BooleanSupplier needed, String what, Duration pause, Runnable step) {
        after(Duration.ZERO, () -> loop(needed, what, () -> pause, step));
    }

    private void loop(BooleanSupplier needed, String what, Supplier<Duration> pause, Runnable step) {
        while (alive() && needed.getAsBoolean()) {
            attempt(what, step);
            Duration next = pause.get();
            if (next.isPositive()) {
                after(next, () -> loop(needed, what, pause, step));
                return;
            }
        }
    }

    /** Work that outlives this loses its store and transport under it, which is no bug. */
    public <R> R excusedAtEnd(Supplier<R> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            throw alive() ? e : ErrorCode.UNAVAILABLE.error("This node is stopping", e);
        }
    }

    /** Logs a failure and returns false, for work that will be tried again. */
    public boolean attempt(String what, Runnable step) {
        try {
            step.run();
            return true;
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            if (!alive()) {
                return false;
            }
            switch (e instanceof TidemarkException error ? error.code() : ErrorCode.INTERNAL) {
                case INTERNAL -> LOG.error("{} failed", what, e);
                case REFUSED, NOT_FOUND -> LOG.debug("{} was overtaken: {}", what, e.getMessage());
                default -> LOG.warn("{} will be tried again: {}", what, e.getMessage());
            }
            return false;
        }
    }
}
