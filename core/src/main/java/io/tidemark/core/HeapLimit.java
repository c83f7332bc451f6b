package io.tidemark.core;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Tells what can never fit: no one thing may take over a third of the heap. It is no allowance, since it claims nothing. */
public final class HeapLimit {
    private static final long HEAP_BYTES = Heap.OF_PROCESS.sizeOf(HeapAccount.ALL);
    public static final long MOST_BYTES = HEAP_BYTES / 3;

    private final AtomicLong taken = new AtomicLong();
    private final String user;
    private final @Nullable String file;

    /** @param user what needs the memory, for errors */
    public HeapLimit(String user) {
        this.user = user;
        this.file = null;
    }

    /** @param part what of the file needs the memory */
    public HeapLimit(String part, String file) {
        this.user = part;
        this.file = file;
    }

    /** Throws {@code too_large} for more than the limit. */
    public void check(long bytes) {
        if (bytes > MOST_BYTES) {
            throw new NoRoomException(
                    ErrorCode.TOO_LARGE,
                    "Cannot hold " + user + (file == null ? "" : " of " + file)
                            + ": it takes over a third of this process's heap of " + (HEAP_BYTES >> 20)
                            + " MiB. Give the nodes more memory.",
                    file);
        }
    }

    /** Asks the allowance for as long as all that this limit has let through stays within it. */
    public Allowance on(Allowance counted) {
        return bytes -> {
            check(taken.addAndGet(bytes));
            counted.take(bytes);
        };
    }
}
