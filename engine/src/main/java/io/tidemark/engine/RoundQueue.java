package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs many tables' background rounds on a few threads, in the order in which they fall due. A round that waits holds no thread.
 * One that has run for long leaves its place to the next, so that a few which hang hold up no others.
 */
public final class RoundQueue implements Lifetime.Timer {
    static final Duration LONG_ROUND = Duration.ofSeconds(10);

    private static final long NEVER = Long.MAX_VALUE;

    private record Waiting(long dueNanos, long arrival, Runnable work) {}

    private record Running(long startNanos, Waiting round) {}

    private final Scheduler scheduler;
    private final int places;
    private final int mostAtOnce;
    private final long originNanos;
    private final Queue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNanos).thenComparingLong(Waiting::arrival));

    /** The oldest first. */
    private final List<Running> running = new ArrayList<>();

    private final NavigableSet<Long> alarms = new TreeSet<>();
    private long arrivals;

    /** @param mostAtOnce counts the long rounds too */
    public RoundQueue(Scheduler scheduler, int places, int mostAtOnce) {
        this.scheduler = scheduler;
        this.places = places;
        this.mostAtOnce = mostAtOnce;
        this.originNanos = scheduler.nanoTime();
    }

    @Override
    public void after(Duration delay, Runnable work) {
        synchronized (this) {
            waiting.add(new Waiting(now() + delay.toNanos(), arrivals++, work));
        }
        setAlarm();
    }

    /** Whether a round that is added now starts at once. It is for work that would hold much memory while it waits. */
    public synchronized boolean hasRoom() {
        return nextPlace() <= now() && (waiting.isEmpty() || waiting.element().dueNanos > now());
    }

    private void setAlarm() {
        long time;
        synchronized (this) {
            time = nextStart();
            if (time == NEVER || alarms.floor(Math.max(time, now())) != null) {
                return;
            }
            alarms.add(time);
        }
        scheduler.after(Duration.ofNanos(Math.max(0, time - now())), () -> {
            synchronized (this) {
                alarms.remove(time);
            }
            runDueRounds();
        });
    }

    private void runDueRounds() {
        try {
            while (take() instanceof Running next) {
                try {
                    setAlarm();
                    next.round.work.run();
                } finally {
                    synchronized (this) {
                        running.remove(next);
                    }
                }
            }
        } finally {
            setAlarm();
        }
    }

    private synchronized @Nullable Running take() {
        long now = now();
        if (nextStart() > now) {
            return null;
        }
        running.add(new Running(now, waiting.remove()));
        return running.getLast();
    }

    private long nextStart() {
        return waiting.isEmpty() ? NEVER : Math.max(waiting.element().dueNanos, nextPlace());
    }

    /** When one is free, unless a round ends sooner. */
    private long nextPlace() {
        if (running.size() >= mostAtOnce) {
            return NEVER;
        }
        return running.size() < places ? 0 : running.get(running.size() - places).startNanos + LONG_ROUND.toNanos();
    }

    private long now() {
        return scheduler.nanoTime() - originNanos;
    }
}
