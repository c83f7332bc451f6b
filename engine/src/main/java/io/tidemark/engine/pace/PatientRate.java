package io.tidemark.engine.pace;

import java.time.Duration;

/**
 * The {@link Load} a second of one task whose work is unlikely to delay a write. It has no limit until writes are slow more often
 * than chance explains.
 */
final class PatientRate {
    /** Below the pace of any lane, which then applies. */
    private static final double LEAST = 5;
    /** The logarithm of a step. */
    private static final double GROWTH = 0.002;

    // What a write adds to the evidence of harm. On the usual writes it dwindles.
    private static final double IF_USUAL = -0.1;
    private static final double IF_SLOW = 0.25;
    private static final double LEAST_IF_STALLED = 0.75;
    private static final double MOST_IF_STALLED = 1.75;
    private static final double ENOUGH_TO_HALVE = 4;

    /** Workers report about once a second. */
    private static final long REPORT_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    private final double ample;
    private boolean judged;
    private double rate = LEAST;
    private double evidence;
    private long usedNanos;
    private long slowNanos;

    /** @param ample more than a task can use */
    PatientRate(double ample, long nowNanos) {
        this.ample = ample;
        usedNanos = nowNanos - REPORT_LIFE_NANOS;
        slowNanos = nowNanos;
    }

    void used(long nowNanos) {
        usedNanos = nowNanos;
    }

    /** Whether a write that began then met no more of this work than the lanes' own pace allows. */
    boolean resting(long startNanos) {
        return rate < 2 * LEAST || !usedAt(startNanos);
    }

    /** The first call lifts the limit: until then, the usual time of a write is being learned. */
    void adjust(UsualLatency.Verdict verdict, long startNanos, long nowNanos) {
        if (!judged) {
            judged = true;
            rate = ample;
        }
        if (!verdict.slow() || !usedAt(startNanos)) {
            evidence = Math.max(0, evidence + IF_USUAL);
            rate = Math.min(ample, rate * Math.exp(GROWTH));
        } else if (startNanos - slowNanos >= 0) {
            // Writes that were in flight together tell of one delay.
            slowNanos = nowNanos;
            evidence += verdict.stalled() ? Math.min(MOST_IF_STALLED, LEAST_IF_STALLED * verdict.overTail()) : IF_SLOW;
        }
        if (evidence >= ENOUGH_TO_HALVE) {
            evidence = 0;
            rate = Math.max(LEAST, rate / 2);
        }
    }

    double ratePerTask() {
        return rate < ample ? rate : Double.POSITIVE_INFINITY;
    }

    private boolean usedAt(long nanos) {
        return nanos - usedNanos < REPORT_LIFE_NANOS;
    }
}
