package io.tidemark.engine.cluster.dispatch;

import io.tidemark.engine.task.Lane;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Queues another copy of a task that is slow, or whose worker is overdue or stopping. The first copy goes on, so a false
 * alarm loses no work. Guarded by the board.
 */
final class SpareCopies {
    /** Among many workers, the second copy of some slow task lands on a slow worker too. */
    private static final int MOST_COPIES = 3;

    private SpareCopies() {}

    static void queue(Collection<WorkerState> seats, Shares shares, long nowNanos) {
        // While other tasks wait, no slot is idle, and the worker's fate can be awaited at no cost.
        Set<Lane> runDry = Stream.of(Lane.values())
                .filter(lane -> shares.queue(lane).waiting() == 0)
                .collect(Collectors.toSet());
        Map<TaskGroup, Integer> copied = new HashMap<>();
        seats.stream()
                .flatMap(seat -> wantedOf(seat).stream())
                .distinct()
                .filter(ticket -> ticket.running > 1 || ticket.queued)
                .forEach(ticket -> copied.merge(ticket.group, 1, Integer::sum));
        for (WorkerState seat : seats) {
            boolean mayBeLost = seat.wasStopped || seat.isOverdue(nowNanos);
            for (Ticket ticket : wantedOf(seat)) {
                TaskGroup group = ticket.group;
                if (!ticket.queued
                        && ticket.running < MOST_COPIES
                        && ((mayBeLost && ticket.running == 1 && runDry.contains(group.lane))
                                || group.slow(nowNanos - ticket.startedNanos, copied.getOrDefault(group, 0)))) {
                    copied.merge(group, 1, Integer::sum);
                    shares.queue(group.lane).add(ticket, false);
                }
            }
        }
    }

    private static List<Ticket> wantedOf(WorkerState seat) {
        return seat.leases.values().stream()
                .map(WorkerState.Lease::ticket)
                .filter(ticket -> !ticket.bound && !ticket.result.isDone())
                .toList();
    }
}
