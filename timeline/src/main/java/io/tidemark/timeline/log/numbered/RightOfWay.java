package io.tidemark.timeline.log.numbered;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A sequencer that never rests wins every race for the next slot. So a successor that cannot reach it asks it through the
 * store to pause. That only affects speed: the fence still decides.
 */
final class RightOfWay {
    /** Enough for a fence. A successor that has died costs no more, unless the store is slow. */
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** More than a successor makes in turn before its fence, so the pause grows with a slow store's delay. */
    private static final int ROUND_TRIPS_IN_A_PAUSE = 20;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(300);

    private final NumberedLog log;
    private final Scheduler scheduler;
    private final AtomicInteger asked = new AtomicInteger();
    private int granted;
    private long lookedNanos;

    RightOfWay(NumberedLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
        this.lookedNanos = scheduler.nanoTime();
    }

    /** Returns when the sequencer of that term has had time to notice. */
    static void ask(NumberedLog log, Scheduler scheduler, long epoch) {
        scheduler.start(() -> log.copies().addRequestToPause(epoch));
        scheduler.sleep(BETWEEN_LOOKS.plusMillis(100));
    }

    static boolean hasPausedEnough(Duration time, int roundTrips) {
        return time.compareTo(PAUSE) >= 0 && roundTrips >= ROUND_TRIPS_IN_A_PAUSE;
    }

    /** For the sequencer, before a slot. True once for each request. Never waits. */
    boolean isAsked(long epoch, boolean busy) {
        if (asked.get() > granted) {
            granted++;
            return true;
        }
        if (!busy) {
            lookedNanos = scheduler.nanoTime();
        } else if (scheduler.since(lookedNanos).compareTo(BETWEEN_LOOKS) >= 0) {
            lookedNanos = scheduler.nanoTime();
            int next = granted + 1;
            scheduler.start(() -> {
                if (log.copies().hasRequestToPause(epoch, next)) {
                    asked.accumulateAndGet(next, Math::max);
                }
            });
        }
        return false;
    }
}
