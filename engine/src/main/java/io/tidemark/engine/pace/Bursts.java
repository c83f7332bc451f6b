package io.tidemark.engine.pace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Leaves out stretches in which every write is far slower than the median. They have a cause of their own, such as a large
 * lookup, and taking them for usual would excuse a build's stalls.
 */
final class Bursts {
    private static final int FAR_SLOWER = 2;
    /** The writes that one pause of a store holds up end closer together. */
    private static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

    private final List<Long> outliers = new ArrayList<>();
    private long firstNanos;
    private boolean lasting;

    /** Returns the times that are now known to be in no burst. */
    List<Long> pass(long nanos, long medianNanos, long nowNanos) {
        if (medianNanos > 0 && nanos > FAR_SLOWER * medianNanos) {
            if (outliers.isEmpty() && !lasting) {
                firstNanos = nowNanos;
            }
            lasting = nowNanos - firstNanos > LEAST_NANOS;
            outliers.add(nanos);
            if (lasting) {
                outliers.clear();
            }
            return List.of();
        }
        List<Long> passed = new ArrayList<>(outliers);
        passed.add(nanos);
        outliers.clear();
        lasting = false;
        return passed;
    }
}
