package io.tidemark.engine.dispatch;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Chooses the workers that take builds' tasks. Each further process costs seconds of warming up, and a call from every merge, so
 * a small build on a large cluster gets only as many as its work calls for. Guarded by the board.
 */
final class BuildWorkers {
    private static final Comparator<WorkerState> WARM_FIRST = Comparator.comparing((WorkerState seat) -> !seat.hasBuilt)
            .thenComparing(seat -> seat.place, OpenSeats.Place.ORDER);

    /** Tasks end outside the board's lock. */
    private record Work(String table, AtomicInteger unfinished) {}

    private final Map<TaskGroup, Work> groups = new LinkedHashMap<>();

    /** Returns whether the task's group is new, so that the crew is to be chosen again. */
    boolean add(Ticket ticket) {
        boolean isNew = !groups.containsKey(ticket.group);
        AtomicInteger unfinished =
                groups.computeIfAbsent(ticket.group, _ -> new Work(ticket.table, new AtomicInteger())).unfinished;
        unfinished.incrementAndGet();
        var unused = ticket.result.whenComplete((_, _) -> unfinished.decrementAndGet());
        return isNew;
    }

    /** Marks the others as spare, and returns how many slots they have. A worker that is busy with other work counts only in part. */
    int choose(Collection<WorkerState> seats, long nowNanos) {
        double wanted = wanted();
        int spareSlots = 0;
        List<WorkerState> inOrder = Double.isInfinite(wanted)
                ? List.copyOf(seats)
                : seats.stream().sorted(WARM_FIRST).toList();
        for (WorkerState seat : inOrder) {
            seat.isSpare = wanted <= 0;
            spareSlots += seat.isSpare ? seat.slots : 0;
            wanted -= seat.takesTasks(nowNanos) && !seat.isOverdue(nowNanos) ? seat.shareForBuilds() : 0;
        }
        return spareSlots;
    }

    /** A table's builds share their tasks, and so their workers. */
    private double wanted() {
        groups.values().removeIf(work -> work.unfinished.get() == 0);
        return groups.isEmpty()
                ? Double.POSITIVE_INFINITY
                : groups.entrySet().stream()
                        .collect(Collectors.toMap(
                                group -> group.getValue().table, group -> group.getKey().mostWorkers, Math::max))
                        .values()
                        .stream()
                        .mapToDouble(workers -> workers == TaskGroup.ALL_WORKERS ? Double.POSITIVE_INFINITY : workers)
                        .sum();
    }
}
