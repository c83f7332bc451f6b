package io.tidemark.engine.pace;

import java.time.Duration;

/** The {@link Load} a second of one lane's tasks together. It grows while writes are as usual, and slow ones cut it. */
final class LaneRate {
    // Logarithms of the steps. They balance when one write in seven is slow, or when stalls come a little more often
    // than usual.
    private static final double GROWTH = 0.008;
    private static final double CUT_IF_SLOW = 0.05;
    private static final double LEAST_CUT_IF_STALLED = 0.4;
    private static final double CUT_PER_DOUBLED_STALL = 2.5;
    private static final double DEEP_CUT = 0.9;
    private static final double DEEPEST_CUT = 2.3;
    private static final int WRITES_PER_LONE_STALL = 100;

    /** A rate that holds tasks for less of their time is not what limits them, so more of it would be untested. */
    private static final double LIMITING_SHARE = 0.25;

    private static final double REPORT_WEIGHT = 0.5;

    private static final long REPORT_LIFE_NANOS = Duration.ofMillis(1500).toNanos();
    /** Bounds the load for the second in which every worker turns to the shared stores at once. */
    private static final double MOST_OVERSHOOT = 8;

    private static final double FLOORS_OF_A_WARY_RUSH = 5;
    private static final double NEAR_FLOOR = 1.25;
    /** The stall that drove a rate to its floor holds up the next writes too. */
    private static final long AFTERMATH_NANOS = Duration.ofSeconds(1).toNanos();

    private final boolean eager;
    private final Rush rush = new Rush();
    private boolean wary;
    private double rate;
    private double floor;
    private long aboveFloorNanos;
    private int tasks;
    private int tasksOnlyApart;
    private long busyNanos;
    private long stallNanos;
    private double stallWeight;
    private boolean stallRepeats;
    private long writesSinceStall = WRITES_PER_LONE_STALL;
    private double heldShare;
    private long heldReportNanos;

    /** @param eager whether somebody waits for the lane, so that its rate should rise quickly at first */
    LaneRate(boolean eager, long nowNanos) {
        this.eager = eager;
        busyNanos = nowNanos;
        stallNanos = nowNanos;
        aboveFloorNanos = nowNanos;
        heldReportNanos = nowNanos;
    }

    void setFloor(double newFloor, long nowNanos) {
        // A rate that only the floor has raised, as one large commit does, is untested.
        rate = rate <= floor ? newFloor : Math.max(rate, newFloor);
        floor = newFloor;
        if (rate > floor * NEAR_FLOOR) {
            aboveFloorNanos = nowNanos;
        }
    }

    void setTasks(int count, long nowNanos) {
        if (tasks > 0 || count > 0) {
            busyNanos = nowNanos;
        }
        tasks = count;
    }

    /** For a store whose harm is rare stalls. A full rush would cause more of them than a p99 allows before they told of it. */
    void setWary(boolean isWary) {
        wary = isWary;
    }

    void setTasksOnlyApart(int count) {
        tasksOnlyApart = count;
    }

    /** The rates so far were judged by a wrong measure. */
    void startOver() {
        rate = floor;
        rush.begin();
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

    boolean restedAtFloor(long startNanos) {
        return startNanos - aboveFloorNanos > AFTERMATH_NANOS;
    }

    /** @param weight small for frequent writes, so that the rate moves as fast at any ingest. It never deepens a cut. */
    void adjust(UsualLatency.Verdict verdict, double weight, long startNanos, long nowNanos) {
        if (!busySince(startNanos)) {
            return;
        }

        writesSinceStall++;
        if (verdict.slow()) {
            cut(
                    Math.min(1, weight)
                            * (verdict.stalled() ? cutForStall(verdict, weight, startNanos, nowNanos) : CUT_IF_SLOW),
                    nowNanos);
        } else if (limiting(nowNanos)) {
            boolean mayRush = eager && !(wary && rate > floor * FLOORS_OF_A_WARY_RUSH);
            rate *= Math.exp(weight * (mayRush && rush.isOn(nowNanos) ? Rush.GROWTH : GROWTH));
        }
    }

    private void cut(double step, long nowNanos) {
        boolean deep = step >= DEEP_CUT;
        if (deep && !limiting(nowNanos)) {
            // Cutting the part of a rate that is not used would change nothing.
            rate = Math.max(floor, rate * LIMITING_SHARE);
        }
        boolean rushed = eager && rush.isOn(nowNanos) && (deep || limiting(nowNanos)) && rate > floor * NEAR_FLOOR;
        double most = rushed ? rush.cut(step, rate, nowNanos) : rate;
        rate = Math.max(floor, Math.min(most, rate * Math.exp(-step)));
    }

    /** Chance seldom takes writes far past the usual p99 twice in a row, and those that go far are what raises it. */
    private double cutForStall(UsualLatency.Verdict verdict, double weight, long startNanos, long nowNanos) {
        // One stall holds up every write in flight, and together they earn no more than one full cut.
        if (startNanos - stallNanos >= 0) {
            stallNanos = nowNanos;
            stallWeight = 0;
            stallRepeats = writesSinceStall < WRITES_PER_LONE_STALL;
        } else if (stallWeight >= 1) {
            return 0;
        }
        stallWeight += weight;
        writesSinceStall = 0;
        double doublings = stallRepeats ? Math.log(verdict.overTail()) / Math.log(2) : 0;
        return Math.min(DEEPEST_CUT, LEAST_CUT_IF_STALLED + CUT_PER_DOUBLED_STALL * doublings);
    }

    double rate() {
        return rate;
    }

    double ratePerTask() {
        return rate / Math.max(1, Math.max(tasks - tasksOnlyApart, tasks / MOST_OVERSHOOT));
    }

    boolean busySince(long startNanos) {
        return tasks > 0 || busyNanos - startNanos > 0;
    }
}
