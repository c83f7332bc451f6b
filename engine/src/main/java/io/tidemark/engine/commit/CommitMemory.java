package io.tidemark.engine.commit;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.merge.CommitWrites;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** What one commit holds in order to merge its writes with the table's, from before its parts are loaded until it ends. */
final class CommitMemory implements AutoCloseable {
    /** A write's digest and rank take at most so many times their stored size. */
    private static final int LOADED_BYTES_PER_SIDECAR_BYTE = 4;

    /** Only a commit that holds more can have waited long. */
    private static final long LARGE_BYTES = 4 << 20;

    private final ReadRoom room;
    private final long accountBytes;
    private final BooleanSupplier isStillNew;
    private final AtomicLong ofRankedWrites = new AtomicLong();

    /** @param isStillNew false once another copy of the request has committed */
    CommitMemory(Scheduler scheduler, BooleanSupplier isStillNew) {
        this.room = ReadRoom.patientIn(scheduler, HeapAccount.MERGED_WRITES);
        this.accountBytes = scheduler.heap().sizeOf(HeapAccount.MERGED_WRITES);
        this.isStillNew = isStillNew;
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

    /** A repeat waits behind the copy that it repeats, and must not do all its work again. */
    private void take(ReadRoom part, long bytes) {
        part.take(bytes);
        if (room.bytesWithParts() > LARGE_BYTES && !isStillNew.getAsBoolean()) {
            throw ErrorCode.UNAVAILABLE.error("Another copy of the request has committed. Repeat the request.");
        }
    }

    @Override
    public void close() {
        room.close();
    }
}
