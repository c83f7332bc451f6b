package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the deaths of workers against the tasks that they were running, so that no task ends one worker after another. A
 * death proves nothing about a task, since machines are taken away and neighbours use up memory, so by itself it fails none: see {@link Exhaustions}. A
 * suspect rests, for longer each time, runs on one worker at a time and beside no other suspect. The fault may be one node's
 * own, so a suspect waits for those that have yet to try it. Guarded by the board.
 */
final class WorkerDeaths {
    static final int DEATHS_OF_A_SUSPECT = 3;
    private static final Logger LOG = LoggerFactory.getLogger(WorkerDeaths.class);

    /** Also of the wait for a worker that has yet to try, which may have all its slots stuck. */
    private static final Duration LONGEST_REST = Duration.ofMinutes(10);

    /** Settling and fresh reads wait for the tasks that take no slot. */
    private static final Duration LONGEST_REST_WITH_NO_SLOT = Duration.ofSeconds(20);

    private final Set<Ticket> blamed = new LinkedHashSet<>();

    void diedUnder(Ticket ticket, String worker, long nowNanos) {
        if (ticket.result.isDone() || ticket.bound) {
            return;
        }
        blamed.removeIf(other -> other.result.isDone());
        blamed.add(ticket);
        ticket.makeAnew();
        ticket.deadWorkers.add(worker);
        ticket.restUntilNanos = nowNanos + restAfter(ticket.deadWorkers.size(), ticket.group.lane);
        if (isSuspect(ticket)) {
            ticket.group.mostWorkers = TaskGroup.ALL_WORKERS;
            LOG.warn("In table {}: {}", ticket.table, describe(ticket));
        }
    }

    /** A worker that comes back under its name was only paused or cut off. */
    void lives(String worker) {
        blamed.forEach(ticket -> ticket.deadWorkers.remove(worker));
    }

    void succeeded(Ticket ticket) {
        blamed.remove(ticket);
    }

    /** Describes the table's worst suspect. */
    Optional<String> delayOf(String table) {
        return blamed.stream()
                .filter(ticket -> ticket.table.equals(table) && !ticket.result.isDone() && isSuspect(ticket))
                .max(Comparator.comparingInt(ticket -> ticket.deadWorkers.size()))
                .map(WorkerDeaths::describe);
    }

    static boolean mayRun(Ticket ticket, WorkerState seat, Collection<WorkerState> all, long nowNanos) {
        return !isSuspect(ticket)
                || (ticket.running == 0
                        && nowNanos - ticket.restUntilNanos >= 0
                        && seat.leases.values().stream().noneMatch(lease -> isRivalSuspect(lease.ticket(), ticket))
                        && (!hasDiedUnder(ticket, seat)
                                || nowNanos - ticket.restUntilNanos > longestRest(ticket.group.lane)
                                || !anotherHasYetToTry(ticket, all, nowNanos)));
    }

    /** A task that takes moments does not wait for one that takes a slot. */
    private static boolean isRivalSuspect(Ticket running, Ticket waiting) {
        return isSuspect(running) && (waiting.group.lane.takesSlot() || !running.group.lane.takesSlot());
    }

    static boolean anotherHasYetToTry(Ticket ticket, Collection<WorkerState> all, long nowNanos) {
        return all.stream()
                .anyMatch(seat -> !seat.standing.isAside(nowNanos)
                        && !ticket.attempts.hasFailed(seat)
                        && !hasDiedUnder(ticket, seat));
    }

    private static boolean hasDiedUnder(Ticket ticket, WorkerState seat) {
        return ticket.deadWorkers.stream().map(WorkerNames::nodeOf).anyMatch(WorkerNames.nodeOf(seat.worker)::equals);
    }

    private static String describe(Ticket ticket) {
        return describe(ticket.deadWorkers.size(), ticket.task().subject());
    }

    static String describe(int deaths, String subject) {
        return "Workers have died " + deaths + " times under the task " + subject
                + ", so it runs on one worker at a time, after growing pauses."
                + " If their logs show that they ran out of memory, give them more.";
    }

    private static boolean isSuspect(Ticket ticket) {
        return ticket.deadWorkers.size() >= DEATHS_OF_A_SUSPECT;
    }

    /**
     * In nanoseconds. It grows as a square. Among machines that come and go, the odds of one more death fall by a fixed factor,
     * so pauses that doubled could make the expected delay endless.
     */
    static long restAfter(int deaths, Lane lane) {
        long strikes = Math.clamp(deaths - DEATHS_OF_A_SUSPECT + 1, 0, LONGEST_REST.toSeconds());
        return Math.min(Duration.ofSeconds(strikes * strikes).toNanos(), longestRest(lane));
    }

    private static long longestRest(Lane lane) {
        return (lane.takesSlot() ? LONGEST_REST : LONGEST_REST_WITH_NO_SLOT).toNanos();
    }
}
