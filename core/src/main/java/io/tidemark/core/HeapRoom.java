package io.tidemark.core;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The allowance of a reader that has no clear end, and so no account. A usual file costs it nothing. One that inflates must
 * find room in the heap as it is, so that it ends in an error and not in the death of the process.
 */
public final class HeapRoom implements Allowance {
    private static final long FREE_BYTES = 48 << 20;
    private static final long LARGE_BYTES = 16 << 20;
    private static final long HEAP_BYTES = Heap.OF_PROCESS.sizeOf(HeapAccount.ALL);
    private static final Object ONE_AT_A_TIME = new Object();

    private final AtomicLong taken = new AtomicLong();
    private final String user;
    private final @Nullable String file;

    /** @param user what needs the memory, for errors */
    public HeapRoom(String user) {
        this.user = user;
        this.file = null;
    }

    /** @param part what of the file needs the memory */
    public HeapRoom(String part, String file) {
        this.user = part + " of " + file;
        this.file = file;
    }

    void refuseIfItCanNeverFit(long total) {
        if (total > HEAP_BYTES / 3) {
            throw new NoRoomException(
                    ErrorCode.TOO_LARGE,
                    "Cannot hold " + user + ": it takes over a third of this process's heap of " + (HEAP_BYTES >> 20)
                            + " MiB. Give the nodes more memory.",
                    file);
        }
    }

    @Override
    public void take(long bytes) {
        long total = taken.addAndGet(bytes);
        refuseIfItCanNeverFit(total);
        if (total > FREE_BYTES && !fits(bytes)) {
            // Most of a full heap is garbage, and nothing else tells how much.
            System.gc();
            if (!fits(bytes) && Heap.OF_PROCESS.emptyCaches()) {
                System.gc();
            }
            if (!fits(bytes)) {
                throw new NoRoomException(
                        ErrorCode.UNAVAILABLE, "Cannot hold " + user + " now: other work has the memory. Try again.");
            }
        }
    }

    /** Readers that looked at the same time would all count on the same room. */
    @Override
    public <T> T spend(long bytes, Supplier<T> allocation) {
        if (bytes < LARGE_BYTES) {
            return Allowance.super.spend(bytes, allocation);
        }
        synchronized (ONE_AT_A_TIME) {
            return Allowance.super.spend(bytes, allocation);
        }
    }

    private static boolean fits(long bytes) {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() + bytes + bytes / 2 <= HEAP_BYTES - HEAP_BYTES / 8;
    }
}
