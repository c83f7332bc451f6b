package io.tidemark.engine.dispatch;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Divides the workers' slots among the lanes, and so chooses a worker's next task. Guarded by the board. */
final class Shares {
    /**
     * A worker's slots share its cores and its network, so a build's last tasks, and a round of settling, end sooner when spread evenly. Those that
     * the emptier workers have not taken by the next review go to any.
     */
    enum Spread {
        EVEN,
        ANY
    }

    private static final int UPKEEP_TENTHS = 2;
    private static final int UPKEEP_TENTHS_WHEN_BEHIND = 8;
    /** A queue runs dry between a job's phases, and long tasks that took its slots then would stall it. */
    private static final long RESERVATION_NANOS = Duration.ofSeconds(5).toNanos();

    private final Scheduler scheduler;
    private final Map<Lane, LaneQueue> queues = new EnumMap<>(Lane.class);
    private final Map<String, Long> behindNanos = new HashMap<>();
    private final Turns turns = new Turns();
    private long reservedForBuildsUntilNanos;

    int slots;
    /** Those of workers that are not of the {@link BuildWorkers}. */
    int spareSlots;

    Shares(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.reservedForBuildsUntilNanos = scheduler.nanoTime();
    }

    LaneQueue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new LaneQueue(lane));
    }

    boolean nothingWaits() {
        return queues.values().stream().allMatch(queue -> queue.waiting() == 0);
    }

    void noteBehind(String table) {
        behindNanos.put(table, scheduler.nanoTime());
    }

    boolean isBehind(String table) {
        return behindNanos.containsKey(table);
    }

    boolean anyIsBehind() {
        return !behindNanos.isEmpty();
    }

    void review() {
        long now = scheduler.nanoTime();
        behindNanos.values().removeIf(noted -> now - noted > RESERVATION_NANOS);
        if (queue(Lane.BUILD).waiting() > 0) {
            reservedForBuildsUntilNanos = now + RESERVATION_NANOS;
        }
    }

    @Nullable
    Ticket next(WorkerState seat, Spread spread, Predicate<Ticket> suits) {
        int upkeep = queue(Lane.UPKEEP).running();
        int busy = upkeep + queue(Lane.BUILD).running();
        boolean upkeepIsOwed = busy == 0 ? turns.isUpkeeps(scheduler.nanoTime()) : upkeep * 10 < busy * upkeepTenths();
        for (Lane lane : upkeepIsOwed
                ? List.of(Lane.QUICK, Lane.READ, Lane.UPKEEP, Lane.BUILD)
                : List.of(Lane.QUICK, Lane.READ, Lane.BUILD, Lane.UPKEEP)) {
            if (queue(lane).waiting() > 0
                    && seat.hasRoom(lane)
                    && !(spread == Spread.EVEN && hasItsShare(seat, lane))
                    && queue(lane).take(table -> mayRun(lane, table), suits) instanceof Ticket ticket) {
                turns.given(lane, upkeepTenths(), scheduler.nanoTime());
                return ticket;
            }
        }
        return null;
    }

    private boolean mayRun(Lane lane, String table) {
        return switch (lane) {
            case QUICK, READ -> true;
            case UPKEEP ->
                scheduler.nanoTime() - reservedForBuildsUntilNanos >= 0
                        || queue(lane).running() < tenths(upkeepTenths());
            case BUILD -> !isBehind(table) || queue(lane).running(table) < tenths(10 - UPKEEP_TENTHS_WHEN_BEHIND);
        };
    }

    /** One table's backlog holds back only its own builds. */
    private int upkeepTenths() {
        boolean onlyOwnBuilds = behindNanos.keySet().stream()
                        .mapToInt(queue(Lane.BUILD)::running)
                        .sum()
                == queue(Lane.BUILD).running();
        return anyIsBehind() && onlyOwnBuilds ? UPKEEP_TENTHS_WHEN_BEHIND : UPKEEP_TENTHS;
    }

    private int tenths(int count) {
        return Math.ceilDiv(slots * count, 10);
    }

    private boolean hasItsShare(WorkerState seat, Lane lane) {
        long tasks = queue(lane).running() + queue(lane).waiting();
        return switch (lane) {
            case BUILD ->
                seat.busySlots() * (slots - spareSlots)
                        >= (tasks + queue(Lane.UPKEEP).running()) * seat.slots;
            case QUICK -> seat.running(lane) * slots >= tasks * seat.slots;
            case READ, UPKEEP -> false;
        };
    }
}
