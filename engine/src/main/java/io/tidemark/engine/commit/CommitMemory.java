package io.tidemark.engine.commit;

import io.tidemark.core.Allowance;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Requester;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.merge.CommitWrites;
import java.util.concurrent.atomic.AtomicLong;

/** What one commit holds in order to merge its writes with the table's, from before its parts are loaded until it ends. */
final class CommitMemory implements AutoCloseable {
    /** A write's digest and rank take at most so many times their stored size. */
    private static final int LOADED_BYTES_PER_SIDECAR_BYTE = 4;

    private final Scheduler scheduler;
    private final ReadRoom room;
    private final long accountBytes;
    private final Requester callers;
    private final AtomicLong ofRankedWrites = new AtomicLong();

    /** @param callers those of all the copies of the request */
    CommitMemory(Scheduler scheduler, Requester callers) {
        this.scheduler = scheduler;
        this.room = ReadRoom.patientIn(scheduler, HeapAccount.MERGED_WRITES);
        this.accountBytes = scheduler.heap().sizeOf(HeapAccount.MERGED_WRITES);
        this.callers = callers;
    }

    /** Only a sidecar tells how many writes it has, so this much is claimed before any is read. */
    void forRankedSidecars(long storedBytes) {
        raiseForRankedWrites(Math.min(LOADED_BYTES_PER_SIDECAR_BYTE * storedBytes, accountBytes));
    }

    /** For all the rows and deletes so far of a commit to a table with {@code latest_by}. */
    void forRankedWrites(long writes) {
        raiseForRankedWrites(CommitWrites.requireRoomFor(writes));
    }

    private void raiseForRankedWrites(long bytes) {
        long before = ofRankedWrites.getAndAccumulate(bytes, Math::max);
        if (bytes > before) {
            take(room, bytes - before);
        }
    }

    /** For something that is given back before the commit ends. */
    ReadRoom part() {
        return room.part();
    }

    /** @param user what needs the memory, for errors */
    Allowance allowanceIn(ReadRoom part, String user) {
        return new HeapLimit(user).on(bytes -> take(part, bytes));
    }

    /** Only a wait ends with the callers. Work that is getting on is finished, or a caller with a short time-out would never commit. */
    private void take(ReadRoom part, long bytes) {
        if (!part.takeIfFree(bytes)) {
            try (var _ = scheduler.bound(callers)) {
                part.take(bytes);
            }
        }
    }

    @Override
    public void close() {
        room.close();
    }
}
