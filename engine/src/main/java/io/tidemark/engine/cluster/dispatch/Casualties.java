package io.tidemark.engine.cluster.dispatch;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.rpc.Failure;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the deaths of workers against the tasks that they were running, so that no task ends one worker after another. A
 * worker may also be stopped, or die of the task beside, so a task is first only a suspect: it rests, for longer each time,
 * and runs beside no other suspect. The fault may be one node's own, so a suspect waits for those that have yet to try it.
 * Guarded by the board.
 */
final class Casualties {
    static final int DEATHS_OF_A_SUSPECT = 3;
    static final int MOST_DEATHS = 6;
    private static final Logger LOG = LoggerFactory.getLogger(Casualties.class);
    private static final Duration FIRST_REST = Duration.ofSeconds(2);
    private static final Duration FIRST_BAN = Duration.ofMinutes(10);

    /** A worker that has yet to try may have all its slots stuck. */
    private static final Duration LONGEST_WAIT_FOR_ANOTHER = Duration.ofMinutes(10);

    private static final int MOST_QUADRUPLINGS = 8;

    /** Jobs make a failed task anew, so a ban is on all that are like it. */
    private record Subject(String table, String owner, String ofTask) {
        static Subject of(Ticket ticket) {
            return new Subject(ticket.table, ticket.owner, ticket.task().subject());
        }
    }

    private static final class Ban {
        int times;
        long untilNanos;
        /** After the ban, one more death is enough, until such a task has succeeded. */
        boolean onTrial;
    }

    private final Set<Ticket> blamed = new LinkedHashSet<>();
    private final Map<Subject, Ban> bans = new HashMap<>();

    /** Returns whether the task must now fail. */
    boolean diedUnder(Ticket ticket, String worker, Collection<WorkerState> all, long nowNanos) {
        if (ticket.result.isDone() || ticket.bound) {
            return false;
        }
        blamed.removeIf(other -> other.result.isDone());
        blamed.add(ticket);
        ticket.deadWorkers.add(worker);
        int deaths = ticket.deadWorkers.size();
        long nodes =
                ticket.deadWorkers.stream().map(Casualties::nodeOf).distinct().count();
        boolean enough = nodes >= MOST_DEATHS || (deaths >= MOST_DEATHS && !anotherHasYetToTry(ticket, all, nowNanos));
        if (!enough && !(bans.get(Subject.of(ticket)) instanceof Ban earlier && earlier.onTrial)) {
            ticket.restUntilNanos = nowNanos + restAfter(Math.min(deaths, MOST_DEATHS - 1));
            return false;
        }
        if (!isBanned(ticket, nowNanos)) {
            Ban ban = bans.computeIfAbsent(Subject.of(ticket), _ -> new Ban());
            ban.untilNanos = nowNanos + quadrupled(FIRST_BAN, ban.times++);
            ban.onTrial = true;
            LOG.warn("In table {}: {}", ticket.table, failureOf(ticket).message());
        }
        return true;
    }

    /** A worker that comes back under its name was only paused or cut off. */
    void lives(String worker) {
        blamed.forEach(ticket -> ticket.deadWorkers.remove(worker));
    }

    void succeeded(Ticket ticket) {
        blamed.remove(ticket);
        if (!bans.isEmpty() && bans.get(Subject.of(ticket)) instanceof Ban ban) {
            ban.onTrial = false;
        }
    }

    boolean isBanned(Ticket ticket, long nowNanos) {
        return !bans.isEmpty() && bans.get(Subject.of(ticket)) instanceof Ban ban && nowNanos - ban.untilNanos < 0;
    }

    static boolean mayRun(Ticket ticket, WorkerState seat, Collection<WorkerState> all, long nowNanos) {
        return !isSuspect(ticket)
                || (ticket.running == 0
                        && nowNanos - ticket.restUntilNanos >= 0
                        && seat.leases.values().stream().noneMatch(lease -> isSuspect(lease.ticket()))
                        && (!hasDiedUnder(ticket, seat)
                                || nowNanos - ticket.restUntilNanos > LONGEST_WAIT_FOR_ANOTHER.toNanos()
                                || !anotherHasYetToTry(ticket, all, nowNanos)));
    }

    private static boolean anotherHasYetToTry(Ticket ticket, Collection<WorkerState> all, long nowNanos) {
        return all.stream()
                .anyMatch(seat -> !seat.standing.isAside(nowNanos)
                        && !ticket.attempts.hasFailed(seat)
                        && !hasDiedUnder(ticket, seat));
    }

    private static boolean hasDiedUnder(Ticket ticket, WorkerState seat) {
        return ticket.deadWorkers.stream().map(Casualties::nodeOf).anyMatch(nodeOf(seat.worker)::equals);
    }

    /** Each start of a node adds another suffix to its name. */
    private static String nodeOf(String worker) {
        int suffix = worker.lastIndexOf('#');
        return suffix < 0 ? worker : worker.substring(0, suffix);
    }

    static Failure failureOf(Ticket ticket) {
        return new Failure(
                ErrorCode.TOO_LARGE,
                "One worker after another has died under the task "
                        + ticket.task().subject()
                        + ", so it is held back for a while. If their logs show that they ran out of memory, give them more,"
                        + " and restart the table's sequencer to try again at once.",
                null);
    }

    private static boolean isSuspect(Ticket ticket) {
        return ticket.deadWorkers.size() >= DEATHS_OF_A_SUSPECT;
    }

    /** In nanoseconds. */
    static long restAfter(int deaths) {
        return quadrupled(FIRST_REST, deaths - DEATHS_OF_A_SUSPECT);
    }

    private static long quadrupled(Duration first, int times) {
        return first.toNanos() << 2 * Math.clamp(times, 0, MOST_QUADRUPLINGS);
    }
}
