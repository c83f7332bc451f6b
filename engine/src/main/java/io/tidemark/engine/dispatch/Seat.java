package io.tidemark.engine.dispatch;

import io.tidemark.engine.pace.Pace;
import io.tidemark.engine.task.Lane;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a server knows of one worker. Guarded by the board. */
final class Seat {
    /** Quick tasks mostly wait for the store, so even one slot can have two beside it. */
    private static final int LEAST_QUICK_TASKS = 2;

    record Lease(Ticket ticket, long startNanos) {}

    final Map<Long, Lease> leases = new LinkedHashMap<>();
    long sequence = -1;
    int slots;
    long heardNanos;
    long restUntilNanos;
    Pace toldPace = Pace.UNLIMITED;

    @Nullable
    CompletableFuture<Map<Long, Ticket>> waitingPoll;

    Seat(long nowNanos) {
        restUntilNanos = nowNanos;
    }

    boolean hasRoom(Lane lane) {
        boolean quick = lane == Lane.QUICK;
        return leases.values().stream()
                        .filter(lease -> (lease.ticket().group.lane == Lane.QUICK) == quick)
                        .count()
                < (quick ? Math.max(LEAST_QUICK_TASKS, slots) : slots);
    }

    boolean needsTelling(Pace pace) {
        return leases.values().stream().anyMatch(lease -> pace.differsNotably(toldPace, lease.ticket().group.lane));
    }

    boolean runs(Ticket ticket) {
        return leases.values().stream().anyMatch(lease -> lease.ticket() == ticket);
    }
}
