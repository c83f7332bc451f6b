package io.tidemark.core;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a process's large requests to a share of its cores, by the CPU time of their threads. They wait only between
 * steps, where they hold nothing. A low priority would not do: a starved thread holds up locks, shared loads and the
 * JVM's safepoints, and with them the commits (journal/decisions/isolation.md).
 */
final class CpuShare {
    private static final double SHARE_BESIDE_COMMITS = 0.125;
    /** The rest is for small lookups. */
    private static final double SHARE_OTHERWISE = 0.75;

    private static final long COMMIT_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A request is large once it has used this much. A lookup of one key takes far less. */
    private static final long FREE_NANOS = Duration.ofMillis(32).toNanos();
    /** Code that is not yet compiled takes many times as long, which does not make a lookup of one key large. */
    private static final long FREE_NANOS_OF_BRIEF_WORK = Duration.ofSeconds(1).toNanos();

    /** A thread's first step is paid for beforehand, or hundreds would begin at once. */
    private static final long FIRST_STEP_NANOS = Duration.ofMillis(1).toNanos();

    private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(1).toNanos();
    /** A request that has computed for so long has got on, though it may have nothing to send yet. */
    private static final long PROGRESS_NANOS = Duration.ofSeconds(1).toNanos();

    /** One for all schedulers, since a store's client has a scheduler of its own and must see the deadline too. */
    private static final ThreadLocal<@Nullable Meter> METERS = new ThreadLocal<>();

    private final Scheduler scheduler;
    private final LongSupplier threadCpuNanos;
    private final int cores;
    private final Set<Request> large = new HashSet<>();
    private volatile long besideCommitsUntilNanos;

    CpuShare(Scheduler scheduler) {
        this(
                scheduler,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                Runtime.getRuntime().availableProcessors());
    }

    CpuShare(Scheduler scheduler, LongSupplier threadCpuNanos, int cores) {
        this.scheduler = scheduler;
        this.threadCpuNanos = threadCpuNanos;
        this.cores = cores;
        this.besideCommitsUntilNanos = scheduler.nanoTime();
    }

    Scheduler.Bound bound(Requester requester) {
        Request request = new Request(requester);
        Meter outer = METERS.get();
        METERS.set(new Meter(request, request.deadline));
        return () -> {
            METERS.set(outer);
            request.end();
        };
    }

    /** Only the thread that began a request may change what that holds. */
    Requester requester() {
        Meter meter = ownMeter();
        return meter != null && meter.request.thread.equals(Thread.currentThread())
                ? meter.request.requester
                : () -> true;
    }

    Deadline deadline() {
        Meter meter = METERS.get();
        return meter == null ? Deadline.NONE : meter.deadline;
    }

    /** For a thread that the request pays for, but may not wait for. */
    void dropDeadline() {
        Meter meter = ownMeter();
        if (meter != null) {
            meter.deadline = Deadline.NONE;
        }
    }

    <T> T unbounded(Supplier<T> work) {
        Meter outer = METERS.get();
        METERS.set(null);
        try {
            return work.get();
        } finally {
            METERS.set(outer);
        }
    }

    /** For work that is bounded in another way. Held to the share, a cold server's lookups would queue without end. */
    <T> T brief(Supplier<T> work) {
        Meter meter = ownMeter();
        if (meter == null) {
            return work.get();
        }
        meter.request.grantFree(FREE_NANOS_OF_BRIEF_WORK);
        try {
            return work.get();
        } finally {
            charge(meter.request, meter.read());
            meter.request.limitFree(FREE_NANOS);
        }
    }

    /** Takes back what {@link #brief} has granted. */
    void endBrief() {
        Meter meter = ownMeter();
        if (meter != null) {
            meter.request.limitFree(FREE_NANOS);
        }
    }

    /** For work that another thread does for this one's request. */
    <T> Supplier<T> handOn(Supplier<T> work) {
        Meter parent = ownMeter();
        if (parent == null || parent.request.ended) {
            return work;
        }
        Deadline deadline = parent.deadline;
        return () -> {
            Meter meter = new Meter(parent.request, deadline);
            METERS.set(meter);
            try {
                return work.get();
            } finally {
                METERS.remove();
                charge(meter.request, meter.read());
            }
        };
    }

    void betweenSteps() {
        Meter meter = ownMeter();
        if (meter == null) {
            return;
        }
        long waitNanos = charge(meter.request, meter.read() + (meter.stepped ? 0 : FIRST_STEP_NANOS));
        meter.stepped = true;
        try {
            if (waitNanos >= SHORTEST_WAIT_NANOS) {
                scheduler.awaitWhileWanted(new CompletableFuture<>(), Duration.ofNanos(waitNanos));
            }
            meter.request.requireWanted();
        } catch (Deadline.Passed left) {
            forget(meter.request);
            throw left;
        }
    }

    /** What it still owes must not raise the price of others' steps. */
    private void forget(Request request) {
        synchronized (large) {
            large.remove(request);
        }
    }

    void noteCommit() {
        besideCommitsUntilNanos = scheduler.nanoTime() + COMMIT_MEMORY_NANOS;
    }

    /** Returns how long the request must wait. The requests that are waiting divide the share evenly. */
    private long charge(Request request, long cpuNanos) {
        if (request.ended || request.spendFree(cpuNanos)) {
            return 0;
        }
        synchronized (large) {
            long now = scheduler.nanoTime();
            large.removeIf(other -> other.paidUntilNanos - now < 0);
            large.add(request);
            double share = besideCommitsUntilNanos - now > 0 ? SHARE_BESIDE_COMMITS : SHARE_OTHERWISE;
            // The time that a step took on the clock counts towards its price.
            long owedFromNow = Math.max(request.paidUntilNanos - now, -cpuNanos);
            request.paidUntilNanos = now + owedFromNow + (long) (cpuNanos * large.size() / (share * cores));
            return request.paidUntilNanos - now;
        }
    }

    private @Nullable Meter ownMeter() {
        Meter meter = METERS.get();
        return meter != null && meter.share.equals(this) ? meter : null;
    }

    /** One thread's work for a request. */
    private final class Meter {
        final CpuShare share = CpuShare.this;
        final Request request;
        Deadline deadline;
        boolean stepped;
        private long readNanos = threadCpuNanos.getAsLong();

        Meter(Request request, Deadline deadline) {
            this.deadline = deadline;
            this.request = request;
        }

        /** The CPU time since the last reading. */
        long read() {
            long before = readNanos;
            readNanos = threadCpuNanos.getAsLong();
            return readNanos - before;
        }
    }

    private final class Request {
        /** Guarded by the set of large requests. */
        long paidUntilNanos = scheduler.nanoTime();

        volatile boolean ended;
        final Requester requester;
        final Deadline deadline;
        final Thread thread = Thread.currentThread();
        private long freeNanos = FREE_NANOS;
        private long nanosSinceProgress;

        Request(Requester requester) {
            this.requester = requester;
            this.deadline = new Deadline(scheduler::nanoTime, requester);
        }

        /** The step that uses up the free time is free too: it may have loaded something for all requests. */
        synchronized boolean spendFree(long cpuNanos) {
            boolean free = freeNanos > 0;
            freeNanos -= cpuNanos;
            nanosSinceProgress += cpuNanos;
            if (nanosSinceProgress >= PROGRESS_NANOS) {
                nanosSinceProgress = 0;
                deadline.renew();
            }
            return free;
        }

        synchronized void grantFree(long nanos) {
            freeNanos += nanos;
        }

        synchronized void limitFree(long nanos) {
            freeNanos = Math.min(freeNanos, nanos);
        }

        /** What a large request is still reading ahead stops at its next step. */
        synchronized void requireWanted() {
            deadline.requireCaller();
            if (ended && freeNanos <= 0) {
                throw ErrorCode.UNAVAILABLE.error("The request has ended");
            }
        }

        synchronized void end() {
            ended = true;
            deadline.end();
        }
    }
}
