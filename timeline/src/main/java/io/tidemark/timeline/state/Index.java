package io.tidemark.timeline.state;

import io.tidemark.format.run.IndexSpec;
import org.jspecify.annotations.Nullable;

/**
 * An index. Each retained file is covered by exactly one run, or is debt, or waits for the backfill.
 *
 * @param outcome the instant at which it became ready or failed; 0 while it is building
 * @param reason why it failed
 * @param maxRowsPerSecond 0 for no limit
 * @param duplicateKeys of a record-key index, once they have been counted
 */
public record Index(
        IndexPlan plan,
        Status status,
        long outcome,
        @Nullable String reason,
        long maxRowsPerSecond,
        LockTimes lockTimes,
        Backfill backfill,
        Coverage coverage,
        @Nullable Long duplicateKeys) {
    public enum Status {
        BUILDING,
        READY,
        FAILED
    }

    /** Each is null until the sequencer has recorded it. */
    public record LockTimes(
            @Nullable Double planMillis, @Nullable Double finalMillis) {}

    public static Index planned(IndexPlan plan, long maxRowsPerSecond) {
        return new Index(
                plan,
                Status.BUILDING,
                0,
                null,
                maxRowsPerSecond,
                new LockTimes(null, null),
                Backfill.UNDIVIDED,
                Coverage.EMPTY,
                null);
    }

    public long id() {
        return spec().id();
    }

    public String name() {
        return plan.name();
    }

    public IndexSpec spec() {
        return plan.spec();
    }

    public boolean building() {
        return status == Status.BUILDING;
    }

    public boolean ready() {
        return status == Status.READY;
    }

    /** Whether new files need entries. */
    public boolean maintained() {
        return status != Status.FAILED;
    }

    /** Whether the sequencer of this epoch has taken a locked step and is about to record its time. */
    public boolean awaitsLockTime(long epoch) {
        return (lockTimes.planMillis() == null && id() > epoch)
                || (ready() && lockTimes.finalMillis() == null && outcome > epoch);
    }

    public long rowsTotal() {
        return plan.rows();
    }

    /** The rows whose entries are durably sorted. Files that expire during the build count once the backfill ends. */
    public long rowsDone() {
        return backfill.finished() ? rowsTotal() : Math.min(backfill.rowsSorted(), rowsTotal());
    }

    /** The sorted rows that are also merged into their final shards. Each element of a list counts as one, up to that number. */
    public long rowsMerged() {
        return backfill.finished() ? rowsTotal() : Math.min(backfill.rowsMerged(), rowsDone());
    }

    public Index with(Coverage changed) {
        return new Index(plan, status, outcome, reason, maxRowsPerSecond, lockTimes, backfill, changed, duplicateKeys);
    }

    public Index with(Backfill changed) {
        return new Index(plan, status, outcome, reason, maxRowsPerSecond, lockTimes, changed, coverage, duplicateKeys);
    }

    public Index with(LockTimes changed) {
        return new Index(plan, status, outcome, reason, maxRowsPerSecond, changed, backfill, coverage, duplicateKeys);
    }

    /** For columns that give the same keys. */
    public Index withSpec(IndexSpec renamed) {
        return new Index(
                plan.withSpec(renamed),
                status,
                outcome,
                reason,
                maxRowsPerSecond,
                lockTimes,
                backfill,
                coverage,
                duplicateKeys);
    }

    public Index limitedTo(long rate) {
        return new Index(plan, status, outcome, reason, rate, lockTimes, backfill, coverage, duplicateKeys);
    }

    public Index withDuplicateKeys(long count) {
        return new Index(plan, status, outcome, reason, maxRowsPerSecond, lockTimes, backfill, coverage, count);
    }

    public Index readyAt(long instant) {
        return new Index(
                plan, Status.READY, instant, null, maxRowsPerSecond, lockTimes, backfill, coverage, duplicateKeys);
    }

    public Index failedAt(long instant, String why) {
        return new Index(
                plan,
                Status.FAILED,
                instant,
                why,
                maxRowsPerSecond,
                lockTimes,
                backfill.abandoned(),
                Coverage.EMPTY,
                null);
    }
}
