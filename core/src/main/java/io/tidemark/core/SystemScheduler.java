package io.tidemark.core;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Real time and platform threads, which the operating system preempts, so sorting cannot starve a heartbeat. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
    private static final int IDLE_THREAD_SECONDS = 15;

    /** Set on the threads that {@code prepareThread} may have lowered. A thread that one of them made would be as low, for good. */
    private static final ThreadLocal<Boolean> IS_PREPARED = ThreadLocal.withInitial(() -> false);

    private final CpuPermits turns =
            new CpuPermits(this, 2 * Runtime.getRuntime().availableProcessors());
    private final CpuShare share = new CpuShare(this);
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger threadCount = new AtomicInteger();
    private final ExecutorService threads;
    private final boolean prepares;
    private final BooleanSupplier allIsUrgent;
    private final ThreadLocal<Boolean> isUrgent = ThreadLocal.withInitial(() -> false);
    private final ExecutorService urgentThreads = pool(() -> isUrgent.set(true));

    public SystemScheduler() {
        this(() -> {}, false, () -> false);
    }

    public SystemScheduler(Runnable prepareThread) {
        this(prepareThread, () -> false);
    }

    /**
     * @param prepareThread runs first on each new thread, but for those of {@link #startUrgently}
     * @param allIsUrgent while it holds, all work starts on those threads
     */
    public SystemScheduler(Runnable prepareThread, BooleanSupplier allIsUrgent) {
        this(
                () -> {
                    IS_PREPARED.set(true);
                    prepareThread.run();
                },
                true,
                allIsUrgent);
    }

    private SystemScheduler(Runnable prepareThread, boolean prepares, BooleanSupplier allIsUrgent) {
        this.allIsUrgent = allIsUrgent;
        this.threads = pool(prepareThread);
        this.prepares = prepares;
        timer.prestartCoreThread();
    }

    private ExecutorService pool(Runnable prepareThread) {
        return new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, IDLE_THREAD_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), work -> {
                    Thread thread = new Thread(
                            () -> {
                                prepareThread.run();
                                work.run();
                            },
                            "tidemark-" + threadCount.incrementAndGet());
                    thread.setDaemon(true);
                    return thread;
                });
    }

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1,
            work -> {
                Thread thread = new Thread(work, "tidemark-timer");
                thread.setDaemon(true);
                return thread;
            },
            new ThreadPoolExecutor.DiscardPolicy());

    private final ThreadStarts starts = new ThreadStarts(System::nanoTime, this::onTimer);

    @Override
    public void after(Duration delay, Runnable work) {
        onTimer(delay, () -> start(work));
    }

    private void onTimer(Duration delay, Runnable brief) {
        timer.schedule(reportingErrors(brief), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public long nowMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public String machine() {
        return ThisMachine.NAME;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        return fork(work, usualPool());
    }

    @Override
    public CompletableFuture<?> start(Runnable work) {
        return start(work, usualPool());
    }

    private ExecutorService usualPool() {
        return isUrgent.get() || allIsUrgent.getAsBoolean() ? urgentThreads : threads;
    }

    @Override
    public CompletableFuture<?> startUrgently(Runnable work) {
        return start(work, urgentThreads);
    }

    private CompletableFuture<?> start(Runnable work, ExecutorService pool) {
        Runnable watched = reportingErrors(work);
        return fork(
                () -> {
                    share.dropDeadline();
                    watched.run();
                    return true;
                },
                pool);
    }

    /** Nobody may be waiting for such work, so a future would hide an Error that has ended a loop for good. */
    private static Runnable reportingErrors(Runnable work) {
        return () -> {
            try {
                work.run();
            } catch (Error e) {
                Thread thread = Thread.currentThread();
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
                throw e;
            }
        };
    }

    private <T> CompletableFuture<T> fork(Supplier<T> work, ExecutorService pool) {
        try {
            return CompletableFuture.supplyAsync(share.handOn(JobCosts.handOn(Errand.handOn(work))), entryTo(pool));
        } catch (RejectedExecutionException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot start more work: this process is stopping", e);
        }
    }

    /** The timer's thread has the process's own priority to hand on. */
    private Executor entryTo(ExecutorService pool) {
        boolean staysLow = prepares && pool.equals(threads);
        Executor entry = work -> starts.start(pool, work);
        return staysLow || !IS_PREPARED.get() || timer.isShutdown()
                ? entry
                : work -> timer.execute(() -> entry.execute(work));
    }

    @Override
    public <T> T inTurn(Supplier<T> work) {
        return turns.during(() -> share.brief(work));
    }

    @Override
    public void outOfTurn(Runnable work) {
        share.endBrief();
        turns.without(() -> {
            work.run();
            return true;
        });
    }

    @Override
    public Bound bound(Requester requester) {
        return share.bound(requester);
    }

    @Override
    public Deadline deadline() {
        return share.deadline();
    }

    @Override
    public void stepAside() {
        share.requester().stepAside();
    }

    @Override
    public <T> T idle(Supplier<T> wait) {
        stepAside();
        return blocking(() -> {
            try (Bound loan = share.requester().lendMemory()) {
                return wait.get();
            }
        });
    }

    @Override
    public void awaitWhole(HeapAccount account) {
        idle(() -> {
            share.requester().awaitWhole(account);
            return true;
        });
    }

    @Override
    public <T> T forAll(Supplier<T> begin) {
        return share.unbounded(() -> Errand.USUAL.during(begin));
    }

    @Override
    public <T> T on(Errand errand, Supplier<T> work) {
        return errand.during(work);
    }

    /** Throws {@link StarvedException} on a prepared thread once all work is urgent. */
    @Override
    public void giveWay() {
        if (prepares && IS_PREPARED.get() && allIsUrgent.getAsBoolean()) {
            throw new StarvedException();
        }
    }

    @Override
    public void betweenSteps() {
        share.betweenSteps();
    }

    @Override
    public void noteCommit() {
        share.noteCommit();
    }

    @Override
    public <T> T blocking(Supplier<T> call) {
        return turns.without(call);
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck")
    public void offerCore() {
        Thread.yield();
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        return future.isDone() || blocking(() -> block(future, timeout));
    }

    private static boolean block(CompletableFuture<?> future, Duration timeout) {
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (ExecutionException | CancellationException | TimeoutException e) {
            return future.isDone();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ErrorCode.UNAVAILABLE.error("Interrupted while waiting", e);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        threads.shutdownNow();
        urgentThreads.shutdownNow();
    }
}
