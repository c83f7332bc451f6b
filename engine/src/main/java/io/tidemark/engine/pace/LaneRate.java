package io.tidemark.engine.pace;

import java.time.Duration;

/** The {@link Load} a second of one lane's tasks together. It grows while writes are as usual, and slow ones cut it. */
final class LaneRate {
    // Logarithms of the steps. They balance when one write in seven is slow, or one in forty very slow.
    private static final double GROWTH = 0.025;
    private static final double CUT_IF_SLOW = 0.16;
    private static final double CUT_IF_VERY_SLOW = 1;
    /** Until it first does harm, an eager rate doubles every four writes, but at most twice a second. */
    private static final double FIRST_GROWTH = 0.17;
    /** The sum of cuts that ends the first growth. Chance alone reaches it in about ten seconds. */
    private static final double HARM = 1.1;

    /** A rate that holds tasks for less of their time is not what limits them, so more of it would be untested. */
    private static final double LIMITING_SHARE = 0.25;

    private static final double REPORT_WEIGHT = 0.5;

    private static final long REPORT_LIFE_NANOS = Duration.ofMillis(1500).toNanos();
    private static final double NEAR_FLOOR = 1.25;

    private final boolean eager;
    private double rate;
    private double floor;
    private double harm;
    private int tasks;
    private long busyNanos;
    private double heldShare;
    private long heldReportNanos;

    /** @param eager whether somebody waits for the lane, so that its rate should rise quickly at first */
    LaneRate(boolean eager, long nowNanos) {
        this.eager = eager;
        busyNanos = nowNanos;
        heldReportNanos = nowNanos;
    }

    void setFloor(double newFloor) {
        floor = newFloor;
        rate = Math.max(rate, floor);
    }

    void setTasks(int count, long nowNanos) {
        if (tasks > 0 || count > 0) {
            busyNanos = nowNanos;
        }
        tasks = count;
    }

    /** The rates so far were judged by a wrong measure. */
    void startOver() {
        rate = floor;
        harm = 0;
    }

    /** Averages the workers' reports. */
    void held(double share, long nowNanos) {
        heldShare += (share - heldShare) * REPORT_WEIGHT;
        heldReportNanos = nowNanos;
    }

    double heldShare(long nowNanos) {
        return nowNanos - heldReportNanos < REPORT_LIFE_NANOS ? heldShare : 0;
    }

    boolean limiting(long nowNanos) {
        return heldShare(nowNanos) >= LIMITING_SHARE;
    }

    /** Whether a write that began then met no more of this lane than cannot be avoided. */
    boolean gentleSince(long startNanos) {
        return !busySince(startNanos) || rate <= floor * NEAR_FLOOR;
    }

    /** @param weight from 0 to 1, so that frequent writes take small steps */
    void adjust(UsualLatency.Verdict verdict, double weight, long startNanos, long nowNanos) {
        if (!busySince(startNanos)) {
            return;
        }

        double step = switch (verdict) {
            case USUAL -> GROWTH;
            case SLOW -> -CUT_IF_SLOW;
            case VERY_SLOW -> -CUT_IF_VERY_SLOW;
        };
        if (step < 0 && limiting(nowNanos) && !gentleSince(startNanos)) {
            harm -= step * weight;
        }
        if (step > 0) {
            step = !limiting(nowNanos) ? 0 : eager && harm < HARM ? FIRST_GROWTH : step;
        }
        rate = Math.max(floor, rate * Math.exp(step * weight));
    }

    double rate() {
        return rate;
    }

    double ratePerTask() {
        return rate / Math.max(1, tasks);
    }

    private boolean busySince(long startNanos) {
        return tasks > 0 || busyNanos - startNanos > 0;
    }
}
