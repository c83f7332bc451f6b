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
    private long stallNanos;
    private double stallWeight;
    private double heldShare;
    private long heldReportNanos;

    /** @param eager whether somebody waits for the lane, so that its rate should rise quickly at first */
    LaneRate(boolean eager, long nowNanos) {
        this.eager = eager;
        busyNanos = nowNanos;
        stallNanos = nowNanos;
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

    boolean atFloor() {
        return rate <= floor * NEAR_FLOOR;
    }

    /** @param weight small for frequent writes, so that the rate moves as fast at any ingest. It never deepens a cut. */
    void adjust(UsualLatency.Verdict verdict, double weight, long startNanos, long nowNanos) {
        if (!busySince(startNanos)) {
            return;
        }

        if (verdict == UsualLatency.Verdict.VERY_SLOW) {
            // One stall holds up every write in flight, and together they earn no more than one full cut.
            if (startNanos - stallNanos >= 0) {
                stallNanos = nowNanos;
                stallWeight = 0;
            } else if (stallWeight >= 1) {
                return;
            }
            stallWeight += weight;
        }
        double step = switch (verdict) {
            case USUAL -> !limiting(nowNanos) ? 0 : weight * (eager && harm < HARM ? FIRST_GROWTH : GROWTH);
            case SLOW -> -Math.min(1, weight) * CUT_IF_SLOW;
            case VERY_SLOW -> -Math.min(1, weight) * CUT_IF_VERY_SLOW;
        };
        if (step < 0 && limiting(nowNanos) && !atFloor()) {
            harm -= step;
        }

        rate = Math.max(floor, rate * Math.exp(step));
    }

    double rate() {
        return rate;
    }

    double ratePerTask() {
        return rate / Math.max(1, tasks);
    }

    boolean busySince(long startNanos) {
        return tasks > 0 || busyNanos - startNanos > 0;
    }
}
