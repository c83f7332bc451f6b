package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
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

    private static final long YOUNG_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int SLOTS_PER_TASK_WHEN_NEARLY_IDLE = 6;

    private SpareCopies() {}

    static void queue(Collection<WorkerState> seats, Shares shares, long nowNanos) {
        // While other tasks wait, no slot is idle, and the worker's fate can be awaited at no cost.
        Set<Lane> runDry = Stream.of(Lane.values())
                .filter(lane -> shares.queue(lane).waiting() == 0)
                .collect(Collectors.toSet());
        boolean nearlyIdle = tasksRunning(seats) * SLOTS_PER_TASK_WHEN_NEARLY_IDLE <= shares.slots - shares.spareSlots;
        Map<TaskGroup, Integer> copied = new HashMap<>();
        seats.stream()
                .flatMap(seat -> wantedOf(seat).stream())
                .distinct()
                .filter(ticket -> ticket.running > 1 || ticket.queued)
                .forEach(ticket -> copied.merge(ticket.group, 1, Integer::sum));
        for (WorkerState seat : seats) {
            boolean mayBeLost = seat.wasStopped || seat.isOverdue(nowNanos);
            // A worker that still has several tasks while most have none is probably a slow one.
            boolean crowded = nearlyIdle && seat.busySlots() > 1;
            for (Ticket ticket : wantedOf(seat)) {
                TaskGroup group = ticket.group;
                if (!ticket.queued
                        && ticket.running < MOST_COPIES
                        && (((mayBeLost || group.hasFoundSlow(seat.worker))
                                        && ticket.running == 1
                                        && runDry.contains(group.lane))
                                || (crowded
                                        && runDry.contains(group.lane)
                                        && ticket.running == 1
                                        && group.mayBeOvertaken(nowNanos - ticket.startedNanos))
                                || group.slow(nowNanos - ticket.startedNanos, copied.getOrDefault(group, 0)))) {
                    copied.merge(group, 1, Integer::sum);
                    shares.queue(group.lane).add(ticket, false);
                }
            }
        }
        if (runDry.contains(Lane.BUILD)) {
            insureLastTasks(seats, shares, nowNanos);
        }
    }

    /**
     * While workers die, a phase would end with a chain of tasks that each die and run again. So idle slots run the youngest
     * twice. A copy of an older one would hold its slot into the next phase.
     */
    private static void insureLastTasks(Collection<WorkerState> seats, Shares shares, long nowNanos) {
        List<Ticket> running = seats.stream()
                .flatMap(seat -> wantedOf(seat).stream())
                .filter(ticket -> ticket.group.lane == Lane.BUILD)
                .toList();
        if (running.stream().allMatch(ticket -> ticket.deadWorkers.isEmpty())) {
            return;
        }
        long idleSlots = seats.stream()
                .filter(seat -> !seat.standsBy && !seat.isOverdue(nowNanos) && seat.takesTasks(nowNanos))
                .mapToLong(seat -> Math.max(0, seat.slots - seat.busySlots()))
                .sum();
        running.stream()
                .filter(ticket -> ticket.running == 1 && !ticket.queued && nowNanos - ticket.startedNanos < YOUNG_NANOS)
                .limit(Math.max(0, idleSlots - shares.queue(Lane.BUILD).waiting()))
                .forEach(ticket -> shares.queue(Lane.BUILD).add(ticket, false));
    }

    private static long tasksRunning(Collection<WorkerState> seats) {
        return seats.stream()
                .flatMap(seat -> wantedOf(seat).stream())
                .filter(ticket -> ticket.group.lane.takesSlot())
                .distinct()
                .count();
    }

    private static List<Ticket> wantedOf(WorkerState seat) {
        return seat.leases.values().stream()
                .map(WorkerState.Lease::ticket)
                .filter(ticket -> !ticket.bound && !ticket.result.isDone())
                .toList();
    }
}
