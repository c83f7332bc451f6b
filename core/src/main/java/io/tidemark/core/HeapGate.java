package io.tidemark.core;

import java.time.Duration;
import java.util.function.Supplier;

/** Lets large pieces of work wait in the {@link HeapQueue}. */
public final class HeapGate {
    public static final long CAPACITY = Heap.OF_PROCESS.sizeOf(HeapAccount.BULK);

    private static final long FREE_BYTES = 4 << 20;

    /** For a queue that stands still. Whoever holds the memory may be waiting for this very work. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private HeapGate() {}

    /** A turn in {@link HeapAccount#BULK}. */
    public static <T> T during(Scheduler scheduler, long bytes, String user, Supplier<T> work) {
        if (bytes <= FREE_BYTES) {
            return work.get();
        }
        new HeapLimit(user).check(bytes);
        return during(scheduler, scheduler.heap().claim(HeapAccount.BULK), bytes, work);
    }

    /**
     * Work that needs more than the account has runs alone. It waits for the account's other holders as long as they take, so
     * work that has a turn must not ask for another there. It waits for those of other accounts only a while, and then throws
     * {@code unavailable}. A request's {@link Deadline} ends either wait.
     */
    public static <T> T during(Scheduler scheduler, Heap.Claim claim, long bytes, Supplier<T> work) {
        try (claim) {
            raise(scheduler, claim, bytes, HeapQueue.Rule.TURN);
            return work.get();
        }
    }

    static void raise(Scheduler scheduler, Heap.Claim claim, long bytes, HeapQueue.Rule rule) {
        try (HeapQueue.Place place = claim.queueFor(bytes, rule)) {
            boolean hadRivals = rule == HeapQueue.Rule.TURN && claim.hasRivals();
            for (long moves = 0; !place.granted().isDone() && !scheduler.awaitInLine(place.granted(), PATIENCE); ) {
                boolean hasRivals = rule == HeapQueue.Rule.TURN && claim.hasRivals();
                if (place.moves() == moves && !hadRivals && !hasRivals) {
                    throw NoRoomException.forNow("other work holds its memory");
                }
                moves = place.moves();
                hadRivals = hasRivals;
            }
        }
    }
}
