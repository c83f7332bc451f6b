package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * A panelist's own check that its panel is the latest. It matters only once a server could reach no panelist at all, and
 * then one true clock among them is enough. It is renewed in the background, while reads come.
 */
final class SeatLease {
    static final Duration LENGTH = Duration.ofMillis(1250);
    private static final Duration RENEWAL = Duration.ofMillis(400);
    private static final Duration KEPT_UNASKED = Duration.ofSeconds(45);

    private record Checked(long generation, Moment at) {}

    private final PanelRecords records;
    private final Scheduler scheduler;
    private final Lifetime lifetime;
    private final LongConsumer onReplaced;
    private final AtomicLong asked = new AtomicLong();
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile long askedNanos;
    private volatile Checked checked = new Checked(-1, new Moment(0, 0));
    private Panel read = Panel.NONE;

    SeatLease(PanelRecords records, Scheduler scheduler, Lifetime lifetime, LongConsumer onReplaced) {
        this.records = records;
        this.scheduler = scheduler;
        this.lifetime = lifetime;
        this.onReplaced = onReplaced;
    }

    boolean holds(long generation) {
        asked.accumulateAndGet(generation, Math::max);
        askedNanos = scheduler.nanoTime();
        if (!renewing.getAndSet(true)) {
            lifetime.repeatWhile(this::isWanted, "Checking the panel", RENEWAL, this::renew);
        }
        Checked last = checked;
        return last.generation == generation && last.at.age(scheduler).compareTo(LENGTH) < 0;
    }

    private boolean isWanted() {
        boolean wanted = scheduler.since(askedNanos).compareTo(KEPT_UNASKED) < 0;
        renewing.set(wanted);
        return wanted;
    }

    private void renew() {
        Checked begun = new Checked(asked.get(), Moment.now(scheduler));
        try {
            if (records.isReplaced(begun.generation) || !isStored(begun.generation)) {
                onReplaced.accept(begun.generation);
            } else {
                checked = begun;
            }
        } catch (TidemarkException away) {
            // The lease runs out, and reads then report the store's trouble.
        }
    }

    /** If its record was lost, a new server knows nothing of this panel, and another may have got its generation. */
    private boolean isStored(long generation) {
        if (read.generation() != generation) {
            read = records.read(generation);
            return !read.seats().isEmpty();
        }
        return records.read(generation).equals(read);
    }
}
