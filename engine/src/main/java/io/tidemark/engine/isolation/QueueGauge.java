package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Tells the queue at one endpoint from the time of pings, against their time while the workers hold back. */
final class QueueGauge {
    /** Who would wait in the queue. */
    enum Waiter {
        COMMIT(Duration.ofMillis(5)),
        /** It bears a queue that keeps the store fully busy. */
        LOOKUP(Duration.ofMillis(400));

        /** Its time for other things, for each request that it makes. */
        private final long otherNanos;

        Waiter(Duration other) {
            this.otherNanos = other.toNanos();
        }

        /** A logarithm, so that a distant store's long tail does not pass for a queue. */
        private double timeWith(long pingNanos) {
            return Math.log((double) otherNanos + pingNanos);
        }
    }

    /** @param absent a location at the endpoint that holds nothing */
    record Use(Waiter waiter, String absent) {}

    /** Index entries and chance need the rest of the promised 20%. */
    private static final double RISE_ALLOWED = 0.12;
    /** One stall, which may be this server's own, must not count for more than a few seconds of calm. */
    private static final double MOST_LOST_BY_ONE = 1;

    private static final int PINGS_OF_A_MEASURE = 64;
    private static final int MOST_UNANSWERED = 32;
    /** A young server's first measure is too kind, since its code is not yet compiled. */
    private static final Duration LIFE_OF_THE_FIRST_MEASURE = Duration.ofSeconds(8);

    private static final Duration LIFE_OF_A_MEASURE = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final List<Long> measured = new ArrayList<>();
    private List<Long> usual = List.of();
    private Use use;
    private double allowed;
    private double slack;
    private boolean measuring;
    /** When a measure's pings may begin, or else when the next measure is due. */
    private long dueNanos;

    private int unanswered;

    QueueGauge(Scheduler scheduler, ObjectStore store, Use use) {
        this.scheduler = scheduler;
        this.store = store;
        this.use = use;
        this.dueNanos = scheduler.nanoTime();
    }

    synchronized void setUse(Use changed) {
        boolean same = changed.waiter == use.waiter;
        use = changed;
        if (!same) {
            setAllowed();
        }
    }

    /** @param drain how long the workers need to hear of it, and to end their requests */
    synchronized void measureIfDue(Duration drain) {
        if (!measuring && isDue()) {
            measuring = true;
            dueNanos = scheduler.nanoTime() + drain.toNanos();
        }
    }

    synchronized boolean isMeasuring() {
        return measuring;
    }

    /** Does not wait for the answer. */
    synchronized void ping() {
        if (unanswered < MOST_UNANSWERED && (measuring ? isDue() : !usual.isEmpty())) {
            unanswered++;
            boolean ofMeasure = measuring;
            String location = use.absent;
            var unused = scheduler.start(() -> ping(location, ofMeasure));
        }
    }

    synchronized Room room() {
        return new Room(slack, usual.isEmpty() ? 0 : (long) Math.exp(allowed) - use.waiter.otherNanos, measuring);
    }

    private boolean isDue() {
        return scheduler.nanoTime() - dueNanos >= 0;
    }

    private void ping(String location, boolean ofMeasure) {
        long startNanos = scheduler.nanoTime();
        try {
            store.ping(location);
        } catch (TidemarkException refused) {
            // A refusal has waited in the same queue.
        } finally {
            took(scheduler.nanoTime() - startNanos, ofMeasure);
        }
    }

    private synchronized void took(long nanos, boolean ofMeasure) {
        unanswered--;
        if (!ofMeasure) {
            slack += Math.max(-MOST_LOST_BY_ONE, allowed - use.waiter.timeWith(nanos));
        } else if (measuring) {
            measured.add(nanos);
            if (measured.size() == PINGS_OF_A_MEASURE) {
                usual = List.copyOf(measured);
                measured.clear();
                measuring = false;
                dueNanos =
                        scheduler.nanoTime() + (allowed == 0 ? LIFE_OF_THE_FIRST_MEASURE : LIFE_OF_A_MEASURE).toNanos();
                setAllowed();
            }
        }
    }

    /** It includes the measure's standard error, so that a lucky one does not make a calm store seem crowded. */
    private void setAllowed() {
        if (!usual.isEmpty()) {
            double mean = usual.stream().mapToDouble(use.waiter::timeWith).sum() / usual.size();
            double squares = usual.stream()
                    .mapToDouble(nanos -> Math.pow(use.waiter.timeWith(nanos) - mean, 2))
                    .sum();
            allowed = mean + Math.sqrt(squares) / usual.size() + RISE_ALLOWED;
        }
    }
}
