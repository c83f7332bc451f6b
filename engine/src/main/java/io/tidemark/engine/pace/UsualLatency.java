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
    private static final int AMPLE_SAMPLES = 192;
    /** Young processes get faster for minutes, so older times alone would excuse a build's harm. */
    private static final int RECENT_SECONDS = 30;

    private static final int LEAST_SAMPLES = 32;
    private static final int SAMPLES_BETWEEN_MEDIANS = 8;
    private static final int SAMPLES_OF_A_FALL = 128;
    private static final double MARGIN = 1.03;
    private static final double MOST_SHIFT = 0.05;
    private static final double RISEN = 1.15;
    /** Smaller differences are scheduling noise. */
    private static final double NOISE_NANOS = 300_000;

    private final RecentTimes lastUndisturbed = new RecentTimes(LEAST_SAMPLES);
    private final RecentTimes last = new RecentTimes(SAMPLES_OF_A_FALL);
    private final RecentTimes lastFew = new RecentTimes(LEAST_SAMPLES);
    private final Bursts bursts = new Bursts();
    private final RecentTimes writing = new RecentTimes(LEAST_SAMPLES);
    private long writingMedian;
    private long lastMedian;
    private RecentTimes undisturbed = new RecentTimes(MOST_SAMPLES);
    private RecentTimes.@Nullable Quantiles usual;

    /** Returns whether the write shows that earlier ones were judged too kindly. */
    boolean addAndTellIfTooKind(long nanos, boolean wasUndisturbed, double writesPerSecond, long nowNanos) {
        RecentTimes.Quantiles before = usual;
        if (lastFew.add(nanos) % SAMPLES_BETWEEN_MEDIANS == 0) {
            lastMedian = lastFew.quantiles().p50();
        }
        // Writes that are much faster, even under load, show that it learned during a cold start or an outage.
        if (last.add(nanos) % SAMPLES_OF_A_FALL == 0 && before != null && farAbove(before, last.quantiles())) {
            forget();
            return true;
        }
        if (wasUndisturbed) {
            bursts.pass(nanos, lastMedian, nowNanos).forEach(time -> addUndisturbed(time, writesPerSecond));
        }
        return false;
    }

    private void addUndisturbed(long nanos, double writesPerSecond) {
        RecentTimes.Quantiles before = usual;
        // Writes that stay slower when all has yielded have another cause, such as a store that others use too.
        if (lastUndisturbed.add(nanos) % LEAST_SAMPLES == 0
                && before != null
                && above(lastUndisturbed.quantiles().p50(), before.p50(), RISEN)) {
            forget();
        } else if (undisturbed.add(nanos) % LEAST_SAMPLES == 0) {
            int recent = (int) Math.max(AMPLE_SAMPLES, writesPerSecond * RECENT_SECONDS);
            usual = undisturbed.quantiles().lowerOf(undisturbed.quantilesOfLast(recent));
        }
    }

    /** A writer that only registers files doesn't say how long they took, so it is taken to be like the others. */
    long wholeNanos(Write write) {
        long told = write.writing().toNanos();
        if (told > 0 && writing.add(told) % SAMPLES_BETWEEN_MEDIANS == 0) {
            writingMedian = writing.quantiles().p50();
        }
        return (told > 0 ? told : writingMedian) + write.call().toNanos();
    }

    boolean known() {
        return usual != null;
    }

    Duration median() {
        return Duration.ofNanos(Objects.requireNonNull(usual).p50());
    }

    Verdict judge(long nanos) {
        RecentTimes.Quantiles known = Objects.requireNonNull(usual);
        // A few samples have no p99 to speak of, so the tail is taken to be at least exponential. And one burst of
        // lookups must not excuse stalls for minutes.
        long spread = known.p90() - known.p50();
        long p99 = Math.clamp(known.p99(), known.p90() + spread * 3 / 2, known.p90() + spread * 2);
        // Index entries make every write a little slower, and no yielding changes that.
        long shift = Math.clamp(lastMedian - known.p50(), 0, (long) (MOST_SHIFT * known.p50()));
        return new Verdict(above(nanos - shift, known.p90(), MARGIN), (nanos - shift) / (p99 * MARGIN + NOISE_NANOS));
    }

    private void forget() {
        undisturbed = new RecentTimes(MOST_SAMPLES);
        usual = null;
    }

    private static boolean farAbove(RecentTimes.Quantiles before, RecentTimes.Quantiles now) {
        return above(before.p90(), now.p90(), 1.5) || above(before.p99(), now.p99(), 4);
    }

    private static boolean above(long nanos, long limit, double ratio) {
        return nanos > limit * ratio + NOISE_NANOS;
    }
}
