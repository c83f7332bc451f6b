package io.tidemark.engine.pace;

import java.time.Duration;

/** A trial in which a rate doubles about twice a second until it does harm. Small steps would take minutes to show as much. */
final class Rush {
    /** The logarithm of a step. */
    static final double GROWTH = 0.17;

    // Sums of cuts.
    private static final double FIRST_SIGN_OF_HARM = 0.25;
    private static final double HARM = 0.9;

    /** How far a rate rises before slow writes tell of it. */
    private static final double OVERSHOOT = 3;
    /** The harm may have passed by then. Each rush costs a few slow writes. */
    private static final long FIRST_PAUSE_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long LONGEST_PAUSE_NANOS = 8 * FIRST_PAUSE_NANOS;

    private double harm;
    private double harmlessRate;
    private long endNanos;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    void begin() {
        harm = 0;
    }

    boolean isOn(long nowNanos) {
        if (harm >= HARM && nowNanos - endNanos > pauseNanos) {
            pauseNanos = Math.min(LONGEST_PAUSE_NANOS, 2 * pauseNanos);
            begin();
        }
        return harm < HARM;
    }

    /** Notes a cut of the rate. Returns the most that it may be from now on. */
    double cut(double step, double rate, long nowNanos) {
        if (harm < FIRST_SIGN_OF_HARM) {
            harmlessRate = rate / OVERSHOOT;
        }
        harm += step;
        endNanos = nowNanos;
        return harm < HARM ? rate : harmlessRate;
    }
}
