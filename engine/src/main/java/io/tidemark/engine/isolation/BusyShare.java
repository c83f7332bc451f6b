package io.tidemark.engine.isolation;

/** The share of the last few seconds that was taken up by something which ends at a known time. Not thread-safe. */
final class BusyShare {
    private static final double MEMORY_NANOS = 3e9;

    private double share;
    private long passedNanos;
    private long untilNanos;

    BusyShare(long nowNanos) {
        passedNanos = nowNanos;
        untilNanos = nowNanos;
    }

    /** Replaces the earlier end, from now on. */
    void busyUntil(long endNanos, long nowNanos) {
        passTime(nowNanos);
        untilNanos = endNanos;
    }

    double value(long nowNanos) {
        passTime(nowNanos);
        return share;
    }

    private void passTime(long nowNanos) {
        long passed = nowNanos - passedNanos;
        long busy = Math.min(passed, Math.max(0, untilNanos - passedNanos));
        share = 1 - (1 - share) * Math.exp(-busy / MEMORY_NANOS);
        share *= Math.exp(-(passed - busy) / MEMORY_NANOS);
        passedNanos = nowNanos;
    }
}
