package io.tidemark.engine.lookup;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How much of a table one server has read for maps that nobody asked for: a small table at once, and a large one slowly. */
final class MappingAllowance {
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long SMALL_TABLE_BYTES = 8L << 30;

    private volatile @Nullable Long paidUntilNanos;

    Duration pauseAfter(long bytes, long tableBytes, long nowNanos) {
        Duration owed =
                timeFor(bytes).plusNanos(paidUntilNanos instanceof Long paid ? Math.max(0, paid - nowNanos) : 0);
        paidUntilNanos = nowNanos + owed.toNanos();
        Duration savedUp = tableBytes <= SMALL_TABLE_BYTES ? timeFor(tableBytes) : Duration.ZERO;
        return owed.compareTo(savedUp) > 0 ? owed.minus(savedUp) : Duration.ZERO;
    }

    private static Duration timeFor(long bytes) {
        return Duration.ofSeconds(bytes).dividedBy(BYTES_PER_SECOND);
    }
}
