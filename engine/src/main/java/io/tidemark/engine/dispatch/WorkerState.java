package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a server knows of one worker. Guarded by the board. */
final class WorkerState {
    /** Quick tasks mostly wait for the store, so even one slot can have two beside it. */
    private static final int LEAST_QUICK_TASKS = 2;

    /** A worker polls again as soon as it has a reply. */
    private static final long OVERDUE_NANOS = Duration.ofSeconds(1).toNanos();

    record Lease(Ticket ticket, long startNanos) {}

    final Map<Long, Lease> leases = new LinkedHashMap<>();
    /** The leases whose reports are being checked. */
    final Set<Long> ended = new HashSet<>();
    /** The tasks that only this worker may run, until they are leased. */
    final Deque<Ticket> reserved = new ArrayDeque<>();

    final String worker;
    final OpenSeats.Place place;
    final WorkerBackoff standing;
    long sequence = -1;
    int slots;
    /** With fewer on offer, other servers' tasks have the rest. */
    int mostSlots;

    @Nullable
    String url;

    long heardNanos;
    long answeredSequence = -1;
    long answeredNanos;
    boolean wasStopped;
    boolean hasLeft;
    boolean hasBuilt;
    /** It is not of the {@link BuildWorkers}. */
    boolean isSpare;
    /** It is one of the {@link Standbys}, and gets only the tasks that are bound to it. */
    boolean standsBy;
    /** Until then it does not stand by. */
    long calledUpUntilNanos;

    List<String> toldOfPeers = List.of();
    long restUntilNanos;

    /** When a store last failed one of its tasks. */
    @Nullable
    Long storeFailedNanos;

    /** Writes read it without the board. */
    volatile long toldToStandUntilNanos;

    @Nullable
    CompletableFuture<Map<Long, Ticket>> waitingPoll;

    WorkerState(String worker, OpenSeats.Place place, long nowNanos) {
        this.place = place;
        this.worker = worker;
        standing = new WorkerBackoff(worker);
        restUntilNanos = nowNanos;
        calledUpUntilNanos = nowNanos;
        toldToStandUntilNanos = nowNanos;
    }

    /** It has probably died. That is no verdict, so it keeps its leases. */
    boolean isOverdue(long nowNanos) {
        return hasLeft || (answeredSequence == sequence && nowNanos - answeredNanos > OVERDUE_NANOS);
    }

    boolean takesTasks(long nowNanos) {
        return !wasStopped && !standing.isAside(nowNanos);
    }

    /** Of its slots, those that neither upkeep nor another server has. */
    double shareForBuilds() {
        return Math.max(0.0, slots - running(Lane.UPKEEP)) / Math.max(1, mostSlots);
    }

    boolean hasRoom(Lane lane) {
        if (isSpare && lane == Lane.BUILD) {
            return false;
        }
        return lane.takesSlot() ? busySlots() < slots : running(lane) < Math.max(LEAST_QUICK_TASKS, slots);
    }

    long running(Lane lane) {
        return leases.values().stream()
                .filter(lease -> lease.ticket().group.lane == lane)
                .count();
    }

    /** A task that has ended has left its slot. That counts once for each slot, in case the checks of reports hang. */
    long busySlots() {
        return leases.values().stream()
                        .filter(lease -> lease.ticket().group.lane.takesSlot())
                        .count()
                - Math.min(ended.size(), slots);
    }

    boolean needsTelling(Duration standstill, long nowNanos) {
        long toldNanos = Math.max(0, toldToStandUntilNanos - nowNanos);
        return standstill.isZero() ? toldNanos > 0 : standstill.toNanos() > 2 * toldNanos;
    }

    /** The first of its own tasks for which it has room. */
    @Nullable
    Ticket takeReserved() {
        reserved.removeIf(ticket -> ticket.result.isDone());
        Ticket next = reserved.stream()
                .filter(ticket -> hasRoom(ticket.group.lane))
                .findFirst()
                .orElse(null);
        reserved.remove(next);
        return next;
    }

    boolean runs(Ticket ticket) {
        return leases.values().stream().anyMatch(lease -> lease.ticket() == ticket);
    }
}
