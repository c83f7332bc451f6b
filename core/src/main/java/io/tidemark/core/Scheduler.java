package io.tidemark.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The only source of time, randomness, threads and waiting, so that a simulation can replay a cluster from a seed.
 * Code that uses it never blocks in another way, and holds no monitor while it waits or calls the store.
 */
public interface Scheduler {
    /** Wall-clock time, which may jump. */
    long nowMillis();

    /** Monotonic time, for durations. */
    long nanoTime();

    /** The same for all processes whose clocks stop together when a machine is suspended. Empty if it is not known. */
    default String machine() {
        return "";
    }

    /** Safe to share between threads. */
    RandomGenerator random();

    <T> CompletableFuture<T> fork(Supplier<T> work);

    /** Returns whether the future is done, normally or not. */
    boolean awaitDone(CompletableFuture<?> future, Duration timeout);

    /** Runs brief work that very many threads may have at once. Only a few compute at a time; those that wait don't count. */
    default <T> T inTurn(Supplier<T> work) {
        return work.get();
    }

    /** For a part of such work that has proved not to be brief. It runs with no turn, and as part of a large request. */
    default void outOfTurn(Runnable work) {
        work.run();
    }

    /** Makes a call that waits for the network, and lets another thread have this one's turn meanwhile. */
    default <T> T blocking(Supplier<T> call) {
        return call.get();
    }

    /** Long work calls this about once a millisecond. In the background, it then waits for any write in flight. */
    default void giveWay() {}

    /** Lets any thread that is waiting for this one's core run first. */
    default void offerCore() {}

    /** Ends a {@link #bound}, on the thread that began it. */
    interface Bound extends AutoCloseable {
        @Override
        void close();
    }

    /**
     * Takes this thread's work, and that of the threads it starts, as one request. If that proves large, it gets only a
     * share of the cores, {@link #betweenSteps}. It also gets a {@link #deadline}.
     */
    default Bound bound(Requester requester) {
        return () -> {};
    }

    /** That of this thread's request. Threads of {@link #fork} and {@link #map} share it. Those of {@link #start} and {@link #forAll} have none. */
    default Deadline deadline() {
        return Deadline.NONE;
    }

    /** As {@link #awaitDone}, for work that is being done for the request. Throws {@link Deadline.Passed} once its caller has left. */
    default boolean awaitWhileWanted(CompletableFuture<?> future, Duration timeout) {
        Deadline deadline = future.isDone() ? Deadline.NONE : deadline();
        return deadline.canPass() ? awaitLooking(future, timeout, deadline::requireCaller) : awaitDone(future, timeout);
    }

    /** As {@link #await}, and throws likewise. The work itself goes on until its own next wait or step. */
    default <T> T awaitWhileWanted(CompletableFuture<T> future) {
        while (!future.isDone()) {
            awaitWhileWanted(future, Duration.ofDays(1));
        }
        return await(future);
    }

    /**
     * As {@link #awaitDone}, for a place in a queue. It uses up the request's time, and throws {@link Deadline.Passed} when there
     * is none left. The place may have been granted by then.
     */
    default boolean awaitInLine(CompletableFuture<?> future, Duration timeout) {
        Deadline deadline = future.isDone() ? Deadline.NONE : deadline();
        if (!deadline.canPass()) {
            return awaitDone(future, timeout);
        }
        try (Bound line = deadline.standInLine()) {
            return awaitLooking(future, timeout, deadline::requireTime);
        }
    }

    /** The pause before another try. It counts and throws as {@link #awaitInLine} does. */
    default void backOff(Duration pause) {
        if (deadline().canPass()) {
            awaitInLine(new CompletableFuture<>(), pause);
        } else {
            sleep(pause);
        }
    }

    private boolean awaitLooking(CompletableFuture<?> future, Duration timeout, Runnable look) {
        long startNanos = nanoTime();
        for (Duration rest = timeout; ; rest = timeout.minus(since(startNanos))) {
            look.run();
            if (rest.compareTo(Deadline.BETWEEN_LOOKS) <= 0) {
                return awaitDone(future, rest.isNegative() ? Duration.ZERO : rest);
            }
            if (awaitDone(future, Deadline.BETWEEN_LOOKS)) {
                return true;
            }
        }
    }

    /** This thread's request is about to wait for one table's backlog, so it leaves its place to the requests of other tables. */
    default void stepAside() {}

    /** As {@link #stepAside}, for a wait before the request has begun to use its memory. Others may have that meanwhile. */
    default <T> T idle(Supplier<T> wait) {
        return wait.get();
    }

    /** This thread's request waits in line for all of an account, and keeps it until it ends. */
    default void awaitWhole(HeapAccount account) {}

    /** Begins work that others wait for too. The threads that it starts are no part of this one's request, and do not end with it. */
    default <T> T forAll(Supplier<T> begin) {
        return begin.get();
    }

    /** May wait, or throw {@code unavailable}. So call it only where no other request is waiting for this one's work. */
    default void betweenSteps() {}

    /** Gives a class to the requests that the work, and the threads that it starts, make to the stores. */
    default <T> T on(Errand errand, Supplier<T> work) {
        return work.get();
    }

    default void runOn(Errand errand, Runnable work) {
        on(errand, () -> {
            work.run();
            return true;
        });
    }

    /** Large requests get less for a while. */
    default void noteCommit() {}

    default CompletableFuture<?> start(Runnable work) {
        return fork(() -> {
            work.run();
            return true;
        });
    }

    default void startForAll(Runnable work) {
        var unused = forAll(() -> start(work));
    }

    /** As {@link #start}, but the work and all that it forks escape a lowered priority. The caller's own must be normal. */
    default CompletableFuture<?> startUrgently(Runnable work) {
        return start(work);
    }

    /** Returns the future's value, or throws its own exception unwrapped. */
    default <T> T await(CompletableFuture<T> future) {
        while (!future.isDone()) {
            awaitDone(future, Duration.ofDays(1));
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    default void sleep(Duration duration) {
        awaitDone(new CompletableFuture<>(), duration);
    }

    /** Starts the work after the delay, with no thread held until then if the scheduler can help it. */
    default void after(Duration delay, Runnable work) {
        start(() -> {
            sleep(delay);
            work.run();
        });
    }

    default Duration since(long startNanos) {
        return Duration.ofNanos(nanoTime() - startNanos);
    }

    /** 128 random bits as hex. */
    default String uniqueName() {
        return HexFormat.of().toHexDigits(random().nextLong()) + HexFormat.of().toHexDigits(random().nextLong());
    }

    /** Each simulated process has its own, since what a crashed one held must not count against others. */
    default Heap heap() {
        return Heap.OF_PROCESS;
    }

    /** Maps in order on up to {@code parallelism} threads, the caller's included. A failure stops the rest. */
    default <A, B> List<B> map(List<A> inputs, int parallelism, Function<? super A, ? extends B> function) {
        if (inputs.isEmpty()) {
            return new ArrayList<>();
        }
        List<B> results = new ArrayList<>(Collections.nCopies(inputs.size(), null));
        AtomicInteger next = new AtomicInteger();
        AtomicReference<Throwable> failure = new AtomicReference<>();
        Runnable drain = () -> {
            try {
                for (int i = next.getAndIncrement();
                        i < inputs.size() && failure.get() == null;
                        i = next.getAndIncrement()) {
                    giveWay();
                    results.set(i, function.apply(inputs.get(i)));
                }
            } catch (RuntimeException | VirtualMachineError | LinkageError e) {
                failure.compareAndSet(null, e);
            }
        };
        List<CompletableFuture<?>> others = new ArrayList<>();
        for (int i = 1; i < Math.min(parallelism, inputs.size()); i++) {
            others.add(fork(() -> {
                drain.run();
                return true;
            }));
        }
        drain.run();
        for (CompletableFuture<?> other : others) {
            await(other);
        }
        if (failure.get() instanceof RuntimeException failed) {
            throw failed;
        }
        if (failure.get() instanceof Error failed) {
            throw failed;
        }
        return results;
    }
}
