package io.tidemark.simulation.world;

import io.tidemark.core.Heap;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;
import org.jspecify.annotations.Nullable;

/** One life of a process. Its threads are continuations, and each runs until it waits. */
public final class SimulatedProcess implements Scheduler {
    static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final ContinuationScope SCOPE = new ContinuationScope("simulation");
    private static final long HEAP_BYTES = 3L << 30;
    private static final long WAKE_UP_NANOS = 200_000;

    /** Resumes a thread once, on whichever comes first of its future and its time-out. */
    private final class Alarm implements Runnable {
        private @Nullable Continuation sleeper = running;

        @Override
        public void run() {
            if (sleeper != null) {
                wake(sleeper);
                sleeper = null;
            }
        }
    }

    private final World world;
    private final Faults faults;
    private final String name;
    private final long nanoOrigin;
    private final Heap heap = new Heap(HEAP_BYTES);
    private final List<Continuation> frozen = new ArrayList<>();
    private @Nullable Continuation running;
    private Runnable afterEachStep = () -> {};
    private long clockErrorMillis;
    private @Nullable Long clocksStoppedAt;
    private long lostNanos;
    private long wallLagNanos;
    private int pauses;
    private String machine = "";
    private int threads;
    private boolean alive = true;

    public SimulatedProcess(World world, Faults faults, String name) {
        this.world = world;
        this.faults = faults;
        this.name = name;
        this.nanoOrigin = world.dice().nextLong();
    }

    @Override
    public Heap heap() {
        return heap;
    }

    public String name() {
        return name;
    }

    public boolean alive() {
        return alive;
    }

    /** Whether the calling thread is one of its own. */
    public boolean isRunning() {
        return running != null;
    }

    /** Those that run or wait. */
    public int threads() {
        return threads;
    }

    /** No thread runs again, not even a {@code finally} block. Requests that were sent still arrive. */
    public void kill() {
        alive = false;
    }

    /** Pauses nest. The clocks go on. */
    public void pause() {
        pauses++;
    }

    public void resume() {
        if (--pauses == 0) {
            frozen.forEach(this::wake);
            frozen.clear();
        }
    }

    public void setMachine(String chosen) {
        machine = chosen;
    }

    @Override
    public String machine() {
        return machine;
    }

    public boolean paused() {
        return pauses > 0;
    }

    public void pauseFor(Duration duration) {
        world.note(() -> name + " pauses for " + duration);
        pause();
        world.after(duration, this::resume);
    }

    /** Its monotonic clock loses that time for good. Its wall clock is set right a little later. Stops must not overlap. */
    public void stopClocksFor(Duration duration, Duration untilSetRight) {
        world.note(() -> name + "'s clocks stop for " + duration);
        clocksStoppedAt = world.nanos();
        world.after(duration, () -> {
            clocksStoppedAt = null;
            lostNanos += duration.toNanos();
            wallLagNanos = duration.toNanos();
            world.after(untilSetRight, () -> wallLagNanos = 0);
        });
    }

    public void setClockError(Duration error) {
        clockErrorMillis = error.toMillis();
    }

    public void afterEachStep(Runnable check) {
        afterEachStep = check;
    }

    @Override
    public long nowMillis() {
        return EPOCH_MILLIS + (ticks() - wallLagNanos) / 1_000_000 + clockErrorMillis;
    }

    @Override
    public long nanoTime() {
        return nanoOrigin + ticks() - lostNanos;
    }

    private long ticks() {
        return clocksStoppedAt == null ? world.nanos() : clocksStoppedAt;
    }

    @Override
    public RandomGenerator random() {
        return world.dice();
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        threads++;
        wake(new Continuation(SCOPE, () -> {
            try {
                result.complete(work.get());
            } catch (TidemarkException | CancellationException expected) {
                result.completeExceptionally(expected);
            } catch (OutOfMemoryError e) {
                if (!Violation.PLANNED.equals(e.getMessage())) {
                    throw e;
                }
                result.completeExceptionally(e);
            } finally {
                threads--;
            }
        }));
        return result;
    }

    /** Starts a thread that nobody waits for, so that any exception in it fails the run. */
    public CompletableFuture<?> launch(Runnable work) {
        return start(() -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                throw new Violation(name + " met an error that nothing explains: " + e, e);
            }
        });
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        if (!future.isDone()) {
            Alarm alarm = new Alarm();
            future.handle((value, failure) -> {
                alarm.run();
                return true;
            });
            world.after(timeout, alarm);
            Continuation.yield(SCOPE);
        }
        return future.isDone();
    }

    @Override
    public void sleep(Duration duration) {
        world.after(duration, new Alarm());
        Continuation.yield(SCOPE);
    }

    @Override
    public void after(Duration delay, Runnable work) {
        world.after(delay, () -> start(work));
    }

    private void wake(Continuation thread) {
        world.afterNanos(world.dice().nextLong(WAKE_UP_NANOS) + faults.threadStallNanos(), () -> run(thread));
    }

    private void run(Continuation thread) {
        if (alive && pauses > 0) {
            frozen.add(thread);
        } else if (alive) {
            running = thread;
            thread.run();
            running = null;
            afterEachStep.run();
        }
    }
}
