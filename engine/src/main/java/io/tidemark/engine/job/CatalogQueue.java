package io.tidemark.engine.job;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.RoundQueue;
import java.time.Duration;

/** The looks at one catalog that no read waits for, of open and resting tables alike. They slow down while it turns requests away. */
public final class CatalogQueue implements Lifetime.Timer {
    private static final int PLACES = 64;
    private static final int MOST_AT_ONCE = 80;
    private static final double GREATEST_STRETCH = 64;
    private static final Duration HALF_LIFE_OF_A_STRETCH = Duration.ofSeconds(10);

    /** The requests that were under way at a refusal say nothing about the new pace. */
    private static final Duration BETWEEN_STRETCHES = Duration.ofSeconds(1);

    private final Scheduler clock;
    private final RoundQueue queue;
    private double lastStretch = 1;
    private long stretchedNanos;

    CatalogQueue(Scheduler scheduler) {
        this.clock = scheduler;
        this.queue = new RoundQueue(scheduler, PLACES, MOST_AT_ONCE);
        this.stretchedNanos = scheduler.nanoTime() - BETWEEN_STRETCHES.toNanos();
    }

    @Override
    public void after(Duration delay, Runnable look) {
        queue.after(delay, look);
    }

    /** For a source whose last look was answered. One that always fails says nothing about its catalog. */
    public synchronized void noteRefusal() {
        if (clock.since(stretchedNanos).compareTo(BETWEEN_STRETCHES) >= 0) {
            lastStretch = Math.min(GREATEST_STRETCH, 2 * stretch());
            stretchedNanos = clock.nanoTime();
        }
    }

    /** What a table's usual gap between looks comes to at present. */
    public synchronized Duration stretched(Duration gap) {
        return Duration.ofNanos((long) (gap.toNanos() * stretch()));
    }

    private double stretch() {
        double halvings = (double) clock.since(stretchedNanos).toNanos() / HALF_LIFE_OF_A_STRETCH.toNanos();
        return Math.max(1, lastStretch * StrictMath.pow(0.5, halvings));
    }
}
