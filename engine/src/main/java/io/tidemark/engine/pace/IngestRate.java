package io.tidemark.engine.pace;

import java.time.Duration;

/** How many writes a second there have lately been, and how much upkeep they ask for. */
final class IngestRate {
    private static final double MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();
    /** Fewer writes say too little to steer by. */
    private static final double FEWEST_WRITES_PER_SECOND = 1;

    private static final int USUAL_ROUNDS_IN_TAIL = 2;
    private static final int MOST_EXCESS_ROUNDS = 10;

    private double writesPerSecond;
    private double loadPerSecond;
    private long lastWriteNanos;
    private long behindNanos;

    IngestRate(long nowNanos) {
        lastWriteNanos = nowNanos - QUIET_NANOS;
        behindNanos = lastWriteNanos;
    }

    void add(Write write, long nowNanos) {
        double kept = Math.exp((lastWriteNanos - nowNanos) / MEMORY_NANOS);
        double perSecond = 1e9 / MEMORY_NANOS;
        writesPerSecond = writesPerSecond * kept + perSecond;
        // A commit counts for more the further settling has fallen behind, until it gets the pace that it needs.
        double excessRounds = Math.clamp(write.roundsInTail() - USUAL_ROUNDS_IN_TAIL, 0, MOST_EXCESS_ROUNDS);
        loadPerSecond = loadPerSecond * kept + perSecond * Load.ofCommit(write.bytes()) * Math.pow(2, excessRounds);
        if (excessRounds >= 1) {
            behindNanos = nowNanos;
        }
        lastWriteNanos = nowNanos;
    }

    double writesPerSecond() {
        return writesPerSecond;
    }

    double loadPerSecond() {
        return loadPerSecond;
    }

    boolean steady(long nowNanos) {
        return nowNanos - lastWriteNanos < QUIET_NANOS && writesPerSecond >= FEWEST_WRITES_PER_SECOND;
    }

    boolean outrunsUpkeep(long nowNanos) {
        return nowNanos - behindNanos < QUIET_NANOS;
    }
}
