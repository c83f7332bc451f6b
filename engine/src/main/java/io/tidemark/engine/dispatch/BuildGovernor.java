package io.tidemark.engine.dispatch;

import java.time.Duration;
import java.util.Arrays;

/**
 * Makes builds yield to ingest. It learns how long commits take while no build task runs. A slower commit during a
 * build cuts the builds' share of the slots, and an ordinary one lets it grow back. Guarded by the board.
 */
final class BuildGovernor {
    private static final int USUAL_SAMPLES = 512;
    private static final int LEAST_SAMPLES = 20;
    /** Below a millisecond or so, differences are scheduling noise. */
    private static final long MARGIN_NANOS = Duration.ofMillis(1).toNanos();

    private static final double MARGIN = 1.1;
    // Growth and cuts balance when one commit in eight is above the usual p90, or one in forty above the p99.
    private static final double GROWTH = 1.025;
    private static final double CUT_ABOVE_P90 = 0.85;
    private static final double CUT_ABOVE_P99 = 0.6;
    /** More than all the slots, so that the odd slow commit takes nothing away. */
    private static final double HEADROOM = 2;
    /** In tasks. Below one a build rests between tasks, and the usual latency is learned anew. */
    private static final double LEAST_TASKS = 0.25;

    private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

    private final long[] usualNanos = new long[USUAL_SAMPLES];
    private long samples;
    private long[] sortedUsualNanos = new long[0];
    private double share = HEADROOM;
    private long lastCommitNanos;
    private long lastBuildTaskEndNanos;
    private long restUntilNanos;

    BuildGovernor(long nowNanos) {
        lastCommitNanos = nowNanos;
        lastBuildTaskEndNanos = nowNanos;
        restUntilNanos = nowNanos;
    }

    void commitTook(long nanos, long nowNanos, int buildTasks, int slots) {
        lastCommitNanos = nowNanos;
        boolean undisturbed = buildTasks == 0 && nowNanos - lastBuildTaskEndNanos > nanos;
        if (undisturbed || samples < LEAST_SAMPLES) {
            usualNanos[(int) (samples++ % USUAL_SAMPLES)] = nanos;
            return;
        }
        double factor = nanos > limit(0.99) ? CUT_ABOVE_P99 : nanos > limit(0.9) ? CUT_ABOVE_P90 : GROWTH;
        share = Math.clamp(share * factor, LEAST_TASKS / Math.max(1, slots), HEADROOM);
    }

    void buildTaskEnded(long lengthNanos, long nowNanos, int slots) {
        lastBuildTaskEndNanos = nowNanos;
        double tasks = Math.max(LEAST_TASKS, share * slots);
        restUntilNanos = nowNanos + (tasks < 1 ? (long) (lengthNanos * (1 / tasks - 1)) : 0);
    }

    /** Called a few times a second. */
    void review(long nowNanos) {
        if (nowNanos - lastCommitNanos > QUIET_NANOS) {
            share = Math.min(HEADROOM, share * 2);
        }
        sortedUsualNanos = Arrays.copyOf(usualNanos, (int) Math.min(samples, USUAL_SAMPLES));
        Arrays.sort(sortedUsualNanos);
    }

    int allowedTasks(long nowNanos, int slots) {
        return nowNanos - restUntilNanos < 0 ? 0 : (int) Math.max(1, Math.round(share * slots));
    }

    double share() {
        return Math.min(1, share);
    }

    private double limit(double quantile) {
        return sortedUsualNanos.length == 0
                ? Double.MAX_VALUE
                : sortedUsualNanos[(int) (quantile * (sortedUsualNanos.length - 1))] * MARGIN + MARGIN_NANOS;
    }
}
