package io.tidemark.engine.isolation;

import io.tidemark.core.Errand;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.gate.Room;
import io.tidemark.store.gate.Steering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    /**
     * Bursts take all of a quick store's cores and set the commits' p99, while most pings stay quick. A ping that meets one is late
     * by this much beyond chance, and costs as much as 25 calm ones gain.
     */
    private static final double LATE = Math.log(1.5);

    private static final double DEVIATIONS_OF_CHANCE = 3;
    private static final double LOST_BY_A_LATE_ONE = 3;

    private static final int PINGS_OF_A_MEASURE = 64;
    private static final int MOST_UNANSWERED = 32;
    /** A measure's pings that are unanswered by then count with their age. Leaving the slow ones out would make it too strict. */
    private static final Duration PATIENCE_OF_A_MEASURE = Duration.ofMillis(300);

    /** A young server's first measure is too kind, since its code is not yet compiled. */
    private static final Duration LIFE_OF_THE_FIRST_MEASURE = Duration.ofSeconds(8);

    private static final Duration LIFE_OF_A_MEASURE = Duration.ofSeconds(30);

    /** Workers have cut their limits to an eighth by then. If pings are still slow, they are probably not the cause. */
    private static final double LOSS_THAT_CALLS_FOR_A_MEASURE = Math.log(8) / Steering.GAIN;

    private record Ping(long startNanos, CompletableFuture<Long> nanos) {}

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final List<Ping> measured = new ArrayList<>();
    private List<Long> usual = List.of();
    private Use use;
    private double allowed;
    private double standardError;
    private double late;
    private double slack;
    private double mostSlack;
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
        if (!measuring && (isDue() || mostSlack - slack > LOSS_THAT_CALLS_FOR_A_MEASURE)) {
            measuring = true;
            dueNanos = scheduler.nanoTime() + drain.toNanos();
        }
    }

    synchronized boolean isMeasuring() {
        return measuring;
    }

    /** Does not wait for the answer. */
    synchronized void ping() {
        if (measuring && !holdsBack()) {
            endMeasureIfAnswered();
        } else if (unanswered < MOST_UNANSWERED && (measuring ? isDue() : !usual.isEmpty())) {
            unanswered++;
            Ping ping = new Ping(scheduler.nanoTime(), new CompletableFuture<>());
            if (measuring) {
                measured.add(ping);
            } else {
                var unused = ping.nanos.thenAccept(this::steerBy);
            }
            String location = use.absent;
            var unused = scheduler.start(() -> ping(location, ping));
        }
    }

    synchronized Room room() {
        return new Room(slack, usual.isEmpty() ? 0 : (long) Math.exp(allowed) - use.waiter.otherNanos, holdsBack());
    }

    /** Requests that come behind a measure's last ping cannot slow it. */
    private boolean holdsBack() {
        return measuring && measured.size() < PINGS_OF_A_MEASURE;
    }

    private boolean isDue() {
        return scheduler.nanoTime() - dueNanos >= 0;
    }

    private void ping(String location, Ping ping) {
        long startNanos = scheduler.nanoTime();
        try {
            scheduler.runOn(Errand.COMMIT, () -> store.ping(location));
        } catch (TidemarkException refused) {
            // A refusal has waited in the same queue.
        } finally {
            synchronized (this) {
                unanswered--;
            }
            ping.nanos.complete(scheduler.nanoTime() - startNanos);
        }
    }

    private synchronized void steerBy(long nanos) {
        double time = use.waiter.timeWith(nanos);
        slack += Math.max(-MOST_LOST_BY_ONE, allowed - time) - (time > late ? LOST_BY_A_LATE_ONE : 0);
        mostSlack = Math.max(mostSlack, slack);
    }

    private void endMeasureIfAnswered() {
        long now = scheduler.nanoTime();
        if (measured.stream().allMatch(ping -> ping.nanos.isDone())
                || now - measured.getLast().startNanos > PATIENCE_OF_A_MEASURE.toNanos()) {
            boolean first = usual.isEmpty();
            dueNanos = now + (first ? LIFE_OF_THE_FIRST_MEASURE : LIFE_OF_A_MEASURE).toNanos();
            usual = measured.stream()
                    .map(ping -> ping.nanos.getNow(now - ping.startNanos))
                    .toList();
            measured.clear();
            measuring = false;
            double allowedBefore = allowed;
            setAllowed();
            if (!first) {
                // As far as chance explains their difference, two measures together are better than the later one.
                allowed += Math.clamp((allowedBefore - allowed) / 2, -standardError, standardError);
            }
            // The store is slower even without the workers, so they get back what they gave up for nothing.
            slack = allowed - allowedBefore > RISE_ALLOWED ? mostSlack : slack;
            mostSlack = slack;
        }
    }

    /** It includes the measure's standard error, so that a lucky one does not make a calm store seem crowded. */
    private void setAllowed() {
        if (!usual.isEmpty()) {
            double mean = usual.stream().mapToDouble(use.waiter::timeWith).sum() / usual.size();
            double squares = usual.stream()
                    .mapToDouble(nanos -> Math.pow(use.waiter.timeWith(nanos) - mean, 2))
                    .sum();
            standardError = Math.sqrt(squares) / usual.size();
            allowed = mean + standardError + RISE_ALLOWED;
            late = Math.exp(mean) - use.waiter.otherNanos < Steering.NANOS_OF_A_QUICK_STORE
                    ? mean + DEVIATIONS_OF_CHANCE * Math.sqrt(squares / usual.size()) + LATE
                    : Double.POSITIVE_INFINITY;
        }
    }
}
