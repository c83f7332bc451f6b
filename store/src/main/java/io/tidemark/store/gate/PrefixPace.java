package io.tidemark.store.gate;

import io.tidemark.core.Urgency;
import java.time.Duration;
import java.util.List;

/**
 * Spaces the attempts at one prefix once the store has begun to refuse them. A store at its limit refuses whoever comes next, and
 * nodes do not tell each other. So background work falls below what got through and stays there long, while reads keep pressing a
 * little above it, which drives the background work of all nodes back. Commits are never spaced. Not thread-safe.
 */
final class PrefixPace {
    private static final double NONE = Double.POSITIVE_INFINITY;
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    /** A worker reads in bursts, and may make up for this much time in which it did not. */
    private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

    /** S3 also sends a 503 now and then for no reason. */
    private static final int LEAST_REFUSALS = 3;

    private static final double LEAST_SHARE_REFUSED = 0.01;
    /** Some of the next second's refusals are still the old pace's doing. */
    private static final double SHARE_REFUSED_AFTER_A_CUT = 0.1;

    private static final double SHARE_KEPT = 0.85;
    private static final double SHARE_KEPT_BESIDE_REFUSED_CALLERS = 0.5;
    /** A few requests in a second say little. Only refusals that go on take background work below this. */
    private static final double LEAST_PER_SECOND_AT_FIRST = 20;

    private static final double LEAST_PER_SECOND = 2;
    /** Times the square of the calm seconds. It wins back a cut in nine of them, and doubles the pace in 17. */
    private static final double GROWTH = 0.0005;
    /** The same for all workers, so that their shares even out. */
    private static final double EVEN_GROWTH = 0.5;

    private static final int CALM_SECONDS_TO_LIFT = 30;

    private static final double PRESSURE_OF_READS = 1.25;
    private static final double LEAST_READS_PER_SECOND = 50;
    private static final int CALM_SECONDS_TO_LIFT_FOR_READS = 5;

    /** A store that answers nobody is down, which says nothing of its limit. */
    private static final int SILENT_WINDOWS_OF_AN_OUTAGE = 2;

    private static final long CROWDED_NANOS = Duration.ofSeconds(3).toNanos();

    /** The attempts that share a rate. */
    static final class Flow {
        final Line line = new Line();
        boolean timed;
        private double perSecond = NONE;
        private long nextTurnNanos;
        private long calmSinceNanos;
        private int answered;
        private int refused;
        private int answeredBefore;

        private Flow(long nowNanos) {
            nextTurnNanos = nowNanos;
            calmSinceNanos = nowNanos;
        }

        long nanosUntilTurn(long nowNanos) {
            return perSecond == NONE ? 0 : nextTurnNanos - nowNanos;
        }

        void takeTurn(long nowNanos) {
            nextTurnNanos = nowNanos + Math.max(nextTurnNanos - nowNanos, -BURST_NANOS) + (long) (1e9 / perSecond);
        }

        private boolean isRefused(double share) {
            return refused >= Math.max(LEAST_REFUSALS, share * answered);
        }

        private double passing() {
            return Math.max(answered, answeredBefore / 2.0);
        }
    }

    private final Flow commits;
    private final Flow reads;
    private final Flow background;
    private long windowNanos;
    private long crowdedUntilNanos;
    private int silentWindows;
    private boolean refusedInWindow;
    private int refusedRequests;

    PrefixPace(long nowNanos) {
        commits = new Flow(nowNanos);
        reads = new Flow(nowNanos);
        background = new Flow(nowNanos);
        windowNanos = nowNanos;
        crowdedUntilNanos = nowNanos;
    }

    Flow flowOf(Urgency urgency) {
        return urgency.isBackground() ? background : urgency == Urgency.READ ? reads : commits;
    }

    void answered(Urgency urgency, long nowNanos) {
        review(nowNanos);
        flowOf(urgency).answered++;
    }

    /** @param telling false once a request has been refused again and again, which may be its object's doing */
    void refused(Urgency urgency, boolean telling, long nowNanos) {
        review(nowNanos);
        refusedInWindow = true;
        flowOf(urgency).refused += telling ? 1 : 0;
        if (isCrowded(nowNanos) || commits.refused + reads.refused + background.refused >= LEAST_REFUSALS) {
            crowdedUntilNanos = nowNanos + CROWDED_NANOS;
        }
    }

    /** Counts the requests that have been refused and are still trying. */
    void countRefusedRequests(int change) {
        refusedRequests += change;
    }

    /** Whether several requests have been refused of late. */
    boolean isCrowded(long nowNanos) {
        return crowdedUntilNanos - nowNanos > 0;
    }

    boolean hasSpareRoom(long nowNanos) {
        return refusedRequests == 0 && !isCrowded(nowNanos) && reads.line.isEmpty() && background.line.isEmpty();
    }

    boolean isUnused(long nowNanos) {
        return nowNanos - windowNanos > CALM_SECONDS_TO_LIFT * WINDOW_NANOS && hasSpareRoom(nowNanos);
    }

    void review(long nowNanos) {
        if (nowNanos - windowNanos < WINDOW_NANOS) {
            return;
        }
        boolean silent = commits.answered + reads.answered + background.answered == 0;
        if (refusedInWindow && (silent || silentWindows >= SILENT_WINDOWS_OF_AN_OUTAGE)) {
            reads.calmSinceNanos = nowNanos;
            background.calmSinceNanos = nowNanos;
        } else {
            steerBackground(nowNanos);
            steerReads(nowNanos);
        }
        silentWindows = silent ? silentWindows + 1 : 0;
        for (Flow flow : List.of(commits, reads, background)) {
            flow.answeredBefore = silent ? flow.answeredBefore : flow.answered;
            flow.answered = 0;
            flow.refused = 0;
        }
        refusedInWindow = false;
        windowNanos = nowNanos;
    }

    private void steerBackground(long nowNanos) {
        Flow flow = background;
        boolean justCut = flow.perSecond != NONE && flow.calmSinceNanos == windowNanos;
        boolean crowdsCallers = flow.answered + flow.refused >= LEAST_REFUSALS
                && (reads.isRefused(LEAST_SHARE_REFUSED) || commits.refused >= LEAST_REFUSALS);
        double calmSeconds = (nowNanos - flow.calmSinceNanos) / 1e9;
        if (crowdsCallers || flow.isRefused(justCut ? SHARE_REFUSED_AFTER_A_CUT : LEAST_SHARE_REFUSED)) {
            double kept = crowdsCallers ? SHARE_KEPT_BESIDE_REFUSED_CALLERS : SHARE_KEPT;
            double measured = Math.max(LEAST_PER_SECOND_AT_FIRST, kept * flow.passing());
            flow.perSecond = Math.max(LEAST_PER_SECOND, Math.min(measured, kept * flow.perSecond));
            flow.calmSinceNanos = nowNanos;
        } else if (calmSeconds > CALM_SECONDS_TO_LIFT && !isCrowded(nowNanos)) {
            flow.perSecond = NONE;
        } else if (calmSeconds <= CALM_SECONDS_TO_LIFT) {
            flow.perSecond = flow.perSecond * (1 + GROWTH * calmSeconds * calmSeconds) + EVEN_GROWTH;
        }
    }

    private void steerReads(long nowNanos) {
        if (reads.isRefused(LEAST_SHARE_REFUSED)) {
            reads.perSecond = Math.max(LEAST_READS_PER_SECOND, PRESSURE_OF_READS * reads.passing());
            reads.calmSinceNanos = nowNanos;
        } else if (nowNanos - reads.calmSinceNanos > CALM_SECONDS_TO_LIFT_FOR_READS * WINDOW_NANOS) {
            reads.perSecond = NONE;
        } else {
            reads.perSecond *= 2;
        }
    }
}
