package io.tidemark.engine.pace;

/** The share of the last few seconds that was taken up by something which ends at a known time. Not thread-safe. */
final class BusyShare {
    private static final double MEMORY_SECONDS = 3;

    private final HeldShare share = new HeldShare(MEMORY_SECONDS);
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
        return share.value();
    }

    private void passTime(long nowNanos) {
        long passed = nowNanos - passedNanos;
        long busy = Math.min(passed, Math.max(0, untilNanos - passedNanos));
        share.pass(busy / 1e9, (passed - busy) / 1e9);
        passedNanos = nowNanos;
    }
}
