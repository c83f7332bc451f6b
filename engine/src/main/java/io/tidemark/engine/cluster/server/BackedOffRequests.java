package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recurring requests to one service, which is asked less while it fails. One that is passed over comes again by itself. */
final class BackedOffRequests<T> {
    private static final Logger LOG = LoggerFactory.getLogger(BackedOffRequests.class);
    private static final int MOST_AT_ONCE = 64;

    /** Quick requests share a thread. */
    private static final int PER_NEW_THREAD = 4;

    private static final int FAILURES_OF_AN_OUTAGE = 8;
    private static final Duration BETWEEN_PROBES = Duration.ofSeconds(2);
    private static final Duration BETWEEN_ALARMS = Duration.ofMinutes(1);

    /** One that has failed has made several requests. */
    private static final int TURNS_MISSED_AFTER_FAILING = 4;

    private final Scheduler scheduler;
    private final Consumer<T> errand;
    private final Consumer<T> alarm;
    private final SequencedSet<T> waiting = new LinkedHashSet<>();
    private final Map<T, Integer> turnsToMiss = new WeakHashMap<>();
    private long allowance;
    private int threads;
    private int failuresInARow;
    private long nextProbeNanos;
    private long nextAlarmNanos;

    /** @param alarm is told of a failure now and then */
    BackedOffRequests(Scheduler scheduler, Consumer<T> errand, Consumer<T> alarm) {
        this.scheduler = scheduler;
        this.errand = errand;
        this.alarm = alarm;
        this.nextAlarmNanos = scheduler.nanoTime();
    }

    synchronized void add(T subject) {
        if (turnsToMiss.computeIfPresent(subject, (_, turns) -> turns == 0 ? null : turns - 1) != null) {
            return;
        }
        if (failuresInARow < FAILURES_OF_AN_OUTAGE || scheduler.nanoTime() - nextProbeNanos >= 0) {
            nextProbeNanos = scheduler.nanoTime() + BETWEEN_PROBES.toNanos();
            waiting.add(subject);
        }
    }

    /** Lets this many begin before the next call. */
    synchronized void start(long most) {
        allowance = most;
        long wanted = Math.ceilDiv(Math.min(most, waiting.size()), PER_NEW_THREAD);
        for (; wanted > 0 && threads < MOST_AT_ONCE; wanted--) {
            threads++;
            scheduler.start(() -> {
                for (T subject = next(); subject != null; subject = next()) {
                    run(subject);
                }
            });
        }
    }

    private synchronized @Nullable T next() {
        if (waiting.isEmpty() || allowance == 0) {
            threads--;
            return null;
        }
        allowance--;
        return waiting.removeFirst();
    }

    private void run(T subject) {
        try {
            errand.accept(subject);
            noteAnswer();
        } catch (RuntimeException | LinkageError e) {
            LOG.debug("A request for a resting table failed", e);
            if (noteFailure(subject)) {
                alarm.accept(subject);
            }
        }
    }

    private synchronized void noteAnswer() {
        failuresInARow = 0;
    }

    /** Returns whether it is time for an alarm. */
    private synchronized boolean noteFailure(T subject) {
        turnsToMiss.put(subject, TURNS_MISSED_AFTER_FAILING);
        if (++failuresInARow >= FAILURES_OF_AN_OUTAGE) {
            waiting.clear();
        }
        boolean due = scheduler.nanoTime() - nextAlarmNanos >= 0;
        if (due) {
            nextAlarmNanos = scheduler.nanoTime() + BETWEEN_ALARMS.toNanos();
        }
        return due;
    }
}
