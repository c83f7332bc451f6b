package io.tidemark.bench.workload;

import io.tidemark.core.ErrorCode;
import java.time.Duration;

/**
 * How writers behave.
 *
 * @param period the time between two commits of one writer
 * @param burst all writers are due in the same second, and not spread over the period
 * @param unawarePercent writers that only register files and know nothing of indexes
 * @param hold how long the slow writers hold a commit back
 * @param latestBy the table goes by the time of events, which deletes then hold too
 */
public record Traffic(
        int writers,
        int rowsPerCommit,
        Duration period,
        boolean burst,
        int unawarePercent,
        Duration hold,
        boolean latestBy) {
    public static final Traffic NONE = new Traffic(0, 2, Duration.ofSeconds(1), false, 0, Duration.ZERO);

    private static final int WRITERS_PER_SLOW_ONE = 64;

    public Traffic {
        if (writers < 0 || rowsPerCommit < 2 || !period.isPositive() || unawarePercent < 0 || unawarePercent > 100) {
            throw ErrorCode.INVALID.error("Invalid ingest of " + writers + " writers (" + unawarePercent
                    + "% unaware) with " + rowsPerCommit + " rows every " + period
                    + ": a commit needs at least 2 rows, the period must be positive, and the share from 0 to 100");
        }
    }

    public Traffic(int writers, int rowsPerCommit, Duration period, boolean burst, int unawarePercent, Duration hold) {
        this(writers, rowsPerCommit, period, burst, unawarePercent, hold, false);
    }

    /** When a batch is due, from the start of ingest. Writers take turns. */
    public Duration due(int batch) {
        Duration spread = burst && period.toSeconds() >= 1 ? Duration.ofSeconds(1) : period;
        return period.multipliedBy(batch / writers)
                .plus(spread.multipliedBy(batch % writers).dividedBy(writers));
    }

    public boolean unaware(int batch) {
        int writer = batch % writers;
        return (writer + 1) * unawarePercent / 100 > writer * unawarePercent / 100;
    }

    public boolean heldBack(int batch) {
        return hold.isPositive() && batch % writers % WRITERS_PER_SLOW_ONE == 2;
    }
}
