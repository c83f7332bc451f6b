package io.tidemark.core;

import java.time.Duration;
import java.util.function.Supplier;

/** Lets large pieces of work whose need is known take turns in an account of the {@link Heap}. */
public final class HeapGate {
    public static final long CAPACITY = Heap.OF_PROCESS.sizeOf(HeapAccount.BULK);

    private static final long FREE_BYTES = 4 << 20;
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final long MOST_PAUSES_FOR_OTHER_ACCOUNTS =
            Duration.ofSeconds(30).dividedBy(PAUSE);

    private HeapGate() {}

    /** A turn in {@link HeapAccount#BULK}. */
    public static <T> T during(Scheduler scheduler, long bytes, String user, Supplier<T> work) {
        if (bytes <= FREE_BYTES) {
            return work.get();
        }
        HeapRoom room = new HeapRoom(user);
        room.refuseIfItCanNeverFit(bytes);
        return during(scheduler, scheduler.heap().claim(HeapAccount.BULK), bytes, () -> {
            room.take(bytes);
            return work.get();
        });
    }

    /**
     * Work that needs more than the account has runs alone. It waits for the account's other holders as long as they take, so
     * work that has a turn must not ask for another there. The holders of other accounts may be waiting for this work, so it
     * waits for those only a while, and then throws {@code unavailable}.
     */
    public static <T> T during(Scheduler scheduler, Heap.Claim claim, long bytes, Supplier<T> work) {
        try (claim) {
            long pauses = 0;
            while (!claim.takeTurn(bytes)) {
                if (!claim.hasRivals() && ++pauses > MOST_PAUSES_FOR_OTHER_ACCOUNTS) {
                    throw NoRoomException.forNow("other work holds its memory");
                }
                scheduler.sleep(PAUSE);
            }
            return work.get();
        }
    }
}
