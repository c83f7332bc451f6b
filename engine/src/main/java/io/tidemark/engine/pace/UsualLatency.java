package io.tidemark.engine.pace;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How long one table's writes take while background work is idle or at its slowest. */
final class UsualLatency {
    /** @param overTail the write's time, as a multiple of the longest that is still usual */
    record Verdict(boolean slow, double overTail) {
        boolean stalled() {
            return overTail > 1;
        }
    }

    private static final int MOST_SAMPLES = 1024;
    private static final int LEAST_SAMPLES = 32;
    private static final int SAMPLES_OF_A_FALL = 128;
    private static final double MARGIN = 1.1;
    private static final double MOVED = 1.25;
    /** Below a millisecond or so, differences are scheduling noise. */
    private static final long MARGIN_NANOS = Duration.ofMillis(1).toNanos();

    private final RecentTimes lastUndisturbed = new RecentTimes(LEAST_SAMPLES);
    private final RecentTimes last = new RecentTimes(SAMPLES_OF_A_FALL);
    private RecentTimes undisturbed = new RecentTimes(MOST_SAMPLES);
    private RecentTimes.@Nullable Quantiles usual;

    /** Returns whether the write shows that earlier ones were judged by a wrong measure. */
    boolean addAndTellIfWrong(long nanos, boolean wasUndisturbed) {
        RecentTimes.Quantiles before = usual;
        // Writes that are much faster, even under load, show that it learned during a cold start or an outage.
        if (last.add(nanos) % SAMPLES_OF_A_FALL == 0 && before != null && farAbove(before, last.quantiles())) {
            undisturbed = new RecentTimes(MOST_SAMPLES);
            usual = null;
            return true;
        }
        if (wasUndisturbed) {
            lastUndisturbed.add(nanos);
            if (undisturbed.add(nanos) % LEAST_SAMPLES == 0) {
                followMedian();
                usual = undisturbed.quantiles();
            }
        }
        return false;
    }

    boolean known() {
        return usual != null;
    }

    Verdict judge(long nanos) {
        RecentTimes.Quantiles known = Objects.requireNonNull(usual);
        // A few samples have no p99 to speak of, so the tail is taken to be at least exponential.
        long p99 = Math.max(known.p99(), known.p90() + (known.p90() - known.p50()) * 3 / 2);
        return new Verdict(above(nanos, known.p90(), MARGIN), nanos / (p99 * MARGIN + MARGIN_NANOS));
    }

    /**
     * A median that moves although all has yielded has another cause, such as a store that others use too. The tail moves along:
     * learning it anew from a few samples would excuse what the least pace does to it.
     */
    private void followMedian() {
        long before = undisturbed.quantiles().p50();
        long now = lastUndisturbed.quantiles().p50();
        if (above(Math.max(now, before), Math.min(now, before), MOVED)) {
            undisturbed.scaleAllBut(LEAST_SAMPLES, (double) now / Math.max(1, before));
        }
    }

    private static boolean farAbove(RecentTimes.Quantiles before, RecentTimes.Quantiles now) {
        return above(before.p90(), now.p90(), 1.5) || above(before.p99(), now.p99(), 4);
    }

    private static boolean above(long nanos, long limit, double ratio) {
        return nanos > limit * ratio + MARGIN_NANOS;
    }
}
