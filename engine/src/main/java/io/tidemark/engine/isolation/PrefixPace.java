package io.tidemark.engine.isolation;

import java.time.Duration;

/**
 * Spaces the requests to one prefix once S3 has begun to refuse them. At its limit S3 refuses writers too, so the pace
 * falls below what got through, and spends most of its time there before it tries more.
 */
final class PrefixPace {
    private static final double NONE = Double.POSITIVE_INFINITY;
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    /** A worker reads in bursts, and may make up for this much time in which it did not. */
    private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

    private static final double SHARE_KEPT = 0.85;
    private static final double LEAST_PER_SECOND = 20;
    /** S3 also sends a 503 now and then for no reason. */
    private static final int LEAST_REFUSALS = 3;

    private static final double LEAST_SHARE_REFUSED = 0.01;
    /** Some of the next second's refusals are still the old pace's doing. */
    private static final double SHARE_REFUSED_AFTER_A_CUT = 0.1;
    /** A store that answers nobody is down, which says nothing of its limit. */
    private static final int SILENT_WINDOWS_OF_AN_OUTAGE = 2;
    /** Times the square of the calm seconds. It wins back a cut in nine of them, and doubles the pace in 17. */
    private static final double GROWTH = 0.0005;
    /** The same for all workers, so that their shares even out. */
    private static final double EVEN_GROWTH = 0.5;

    private static final int CALM_SECONDS_TO_LIFT = 30;

    private double perSecond = NONE;
    private long windowNanos;
    private long cutNanos;
    private long nextTurnNanos;
    private int answered;
    private int refused;
    private int answeredBefore;
    private int silentWindows;

    PrefixPace(long nowNanos) {
        windowNanos = nowNanos;
        cutNanos = nowNanos;
        nextTurnNanos = nowNanos;
    }

    /** Returns how long the request must wait. */
    synchronized Duration takeTurn(long nowNanos) {
        review(nowNanos);
        nextTurnNanos = nowNanos + Math.max(nextTurnNanos - nowNanos, -BURST_NANOS) + (long) (1e9 / perSecond);
        return Duration.ofNanos(nextTurnNanos - nowNanos);
    }

    synchronized void answered(long nowNanos) {
        review(nowNanos);
        answered++;
    }

    synchronized void refused(long nowNanos) {
        review(nowNanos);
        refused++;
    }

    synchronized boolean isUnused(long nowNanos) {
        return nowNanos - windowNanos > CALM_SECONDS_TO_LIFT * WINDOW_NANOS;
    }

    private void review(long nowNanos) {
        if (nowNanos - windowNanos < WINDOW_NANOS) {
            return;
        }
        double calmSeconds = (nowNanos - cutNanos) / 1e9;
        boolean down = silentWindows >= SILENT_WINDOWS_OF_AN_OUTAGE;
        double usualShare = cutNanos == windowNanos ? SHARE_REFUSED_AFTER_A_CUT : LEAST_SHARE_REFUSED;
        if (!down && answered > 0 && refused >= Math.max(LEAST_REFUSALS, usualShare * answered)) {
            double passing = Math.min(perSecond, Math.max(answered, answeredBefore / 2.0));
            perSecond = Math.max(LEAST_PER_SECOND, SHARE_KEPT * passing);
            cutNanos = nowNanos;
        } else if (down || calmSeconds > CALM_SECONDS_TO_LIFT) {
            perSecond = NONE;
        } else {
            perSecond = perSecond * (1 + GROWTH * calmSeconds * calmSeconds) + EVEN_GROWTH;
        }
        windowNanos = nowNanos;
        silentWindows = answered == 0 ? silentWindows + 1 : 0;
        answeredBefore = answered == 0 ? answeredBefore : answered;
        answered = 0;
        refused = 0;
    }
}
