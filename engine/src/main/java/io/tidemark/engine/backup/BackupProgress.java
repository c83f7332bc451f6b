package io.tidemark.engine.backup;

import io.tidemark.core.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** How far one run has come, and whether it is still wanted. */
public final class BackupProgress {
    /** @param bytesToCopy with those that have been copied, of the tables that have been begun */
    public record Status(
            long tables, long tablesBegun, long tablesDone, long copiedObjects, long copiedBytes, long bytesToCopy) {}

    final AtomicLong tables = new AtomicLong();
    final AtomicLong tablesBegun = new AtomicLong();
    final AtomicLong tablesDone = new AtomicLong();
    final AtomicLong waitingBytes = new AtomicLong();
    final AtomicLong copiedBytes = new AtomicLong();
    final AtomicLong copiedObjects = new AtomicLong();
    final AtomicLong removedObjects = new AtomicLong();
    private volatile boolean stopped;

    public Status status() {
        long copied = copiedBytes.get();
        return new Status(
                tables.get(),
                tablesBegun.get(),
                tablesDone.get(),
                copiedObjects.get(),
                copied,
                copied + waitingBytes.get());
    }

    /** The run soon ends with {@code unavailable}. */
    public void stop() {
        stopped = true;
    }

    void requireWanted() {
        if (stopped) {
            throw ErrorCode.UNAVAILABLE.error("The backup was stopped");
        }
    }
}
