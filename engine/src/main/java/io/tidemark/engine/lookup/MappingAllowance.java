package io.tidemark.engine.lookup;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How much of a table one server has read for maps that nobody asked for: a small table at once, and a large one slowly. */
final class MappingAllowance {
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final Duration SAVED_UP = timeFor(8L << 30);

    private volatile @Nullable Long paidUntilNanos;

    Duration pauseAfter(long bytes, long nowNanos) {
        Duration owed =
                timeFor(bytes).plusNanos(paidUntilNanos instanceof Long paid ? Math.max(0, paid - nowNanos) : 0);
        paidUntilNanos = nowNanos + owed.toNanos();
        return owed.compareTo(SAVED_UP) > 0 ? owed.minus(SAVED_UP) : Duration.ZERO;
    }

    private static Duration timeFor(long bytes) {
        return Duration.ofSeconds(bytes).dividedBy(BYTES_PER_SECOND);
    }
}
