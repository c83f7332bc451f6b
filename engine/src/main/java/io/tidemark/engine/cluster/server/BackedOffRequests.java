package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recurring requests to one service. A subject whose request has failed misses some turns, and costs the others none. One that is
 * passed over comes again by itself.
 */
final class BackedOffRequests<T> {
    private static final Logger LOG = LoggerFactory.getLogger(BackedOffRequests.class);

    /** So that the queue's other rounds never wait behind a whole cycle of these. */
    private static final int MOST_IN_THE_QUEUE = 64;

    private static final Duration BETWEEN_PROBES = Duration.ofSeconds(5);
    private static final Duration BETWEEN_ALARMS = Duration.ofMinutes(1);

    /** One that has failed has made several requests. */
    private static final int TURNS_MISSED_AFTER_FAILING = 4;

    private final Scheduler scheduler;
    private final Lifetime rounds;
    private final Consumer<T> errand;
    private final Consumer<T> alarm;
    private final SequencedSet<T> waiting = new LinkedHashSet<>();

    /** Of those whose last request failed. */
    private final Map<T, Integer> turnsToMiss = new WeakHashMap<>();

    /** The last one that was tried again succeeded, so the others that failed need not miss their turns. */
    private boolean recovering;

    private long allowance;
    private int inTheQueue;
    private long nextProbeNanos;
    private long nextAlarmNanos;

    /** @param alarm is told of a failure now and then */
    BackedOffRequests(Scheduler scheduler, Lifetime rounds, Consumer<T> errand, Consumer<T> alarm) {
        this.scheduler = scheduler;
        this.rounds = rounds;
        this.errand = errand;
        this.alarm = alarm;
        this.nextAlarmNanos = scheduler.nanoTime();
        this.nextProbeNanos = nextAlarmNanos;
    }

    synchronized void add(T subject) {
        if (!recovering && turnsToMiss.get(subject) instanceof Integer turns && turns > 0) {
            if (scheduler.nanoTime() - nextProbeNanos < 0) {
                turnsToMiss.put(subject, turns - 1);
                return;
            }
            nextProbeNanos = scheduler.nanoTime() + BETWEEN_PROBES.toNanos();
        }
        waiting.add(subject);
    }

    /** Lets this many begin before the next call. */
    synchronized void start(long most) {
        allowance = most;
        fillQueue();
    }

    private void fillQueue() {
        while (!waiting.isEmpty() && allowance > 0 && inTheQueue < MOST_IN_THE_QUEUE) {
            allowance--;
            inTheQueue++;
            T subject = waiting.removeFirst();
            rounds.after(Duration.ZERO, () -> run(subject));
        }
    }

    private void run(T subject) {
        try {
            errand.accept(subject);
            noteAnswer(subject);
        } catch (RuntimeException | LinkageError e) {
            LOG.debug("A request for a resting table failed", e);
            if (noteFailure(subject)) {
                alarm.accept(subject);
            }
        } finally {
            leaveQueue();
        }
    }

    private synchronized void leaveQueue() {
        inTheQueue--;
        fillQueue();
    }

    private synchronized void noteAnswer(T subject) {
        recovering |= turnsToMiss.remove(subject) != null;
    }

    /** Returns whether it is time for an alarm. */
    private synchronized boolean noteFailure(T subject) {
        turnsToMiss.put(subject, TURNS_MISSED_AFTER_FAILING);
        recovering = false;
        boolean due = scheduler.nanoTime() - nextAlarmNanos >= 0;
        if (due) {
            nextAlarmNanos = scheduler.nanoTime() + BETWEEN_ALARMS.toNanos();
        }
        return due;
    }
}
