package io.tidemark.engine.pace;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How long one table's writes take while background work is idle or at its slowest. */
final class UsualLatency {
    enum Verdict {
        USUAL,
        SLOW,
        VERY_SLOW
    }

    private static final int MOST_SAMPLES = 1024;
    private static final int LEAST_SAMPLES = 32;
    private static final int SAMPLES_OF_A_RISE = 32;
    private static final int SAMPLES_OF_A_FALL = 128;
    private static final double MARGIN = 1.1;
    /** Below a millisecond or so, differences are scheduling noise. */
    private static final long MARGIN_NANOS = Duration.ofMillis(1).toNanos();

    private final RecentTimes undisturbed = new RecentTimes(MOST_SAMPLES);
    private final RecentTimes lastUndisturbed = new RecentTimes(SAMPLES_OF_A_RISE);
    private final RecentTimes last = new RecentTimes(SAMPLES_OF_A_FALL);
    private RecentTimes.@Nullable Quantiles usual;
    private boolean outdated;

    void add(long nanos, boolean wasUndisturbed) {
        RecentTimes.Quantiles before = usual;
        // Writes that are much faster, even under load, show that it learned during a cold start or an outage.
        if (last.add(nanos) % SAMPLES_OF_A_FALL == 0 && before != null) {
            RecentTimes.Quantiles now = last.quantiles();
            outdated |= above(before.p90(), now.p90(), 1.5) || above(before.p99(), now.p99(), 4);
        }
        if (!wasUndisturbed) {
            return;
        }
        // Writes that stay slower when all has yielded have another cause, such as their own entries for a new index.
        if (lastUndisturbed.add(nanos) % SAMPLES_OF_A_RISE == 0 && before != null) {
            outdated |= above(lastUndisturbed.quantiles().p50(), before.p50(), 1.15);
        }
        if (undisturbed.add(nanos) % LEAST_SAMPLES == 0) {
            usual = undisturbed.quantiles();
        }
    }

    boolean known() {
        return usual != null;
    }

    boolean outdated() {
        return outdated;
    }

    Verdict judge(long nanos) {
        RecentTimes.Quantiles known = Objects.requireNonNull(usual);
        // A few samples have no p99 to speak of, so the tail is taken to be at least exponential.
        long p99 = Math.max(known.p99(), known.p90() + (known.p90() - known.p50()) * 3 / 2);
        if (above(nanos, p99, MARGIN)) {
            return Verdict.VERY_SLOW;
        }
        return above(nanos, known.p90(), MARGIN) ? Verdict.SLOW : Verdict.USUAL;
    }

    private static boolean above(long nanos, long limit, double ratio) {
        return nanos > limit * ratio + MARGIN_NANOS;
    }
}
