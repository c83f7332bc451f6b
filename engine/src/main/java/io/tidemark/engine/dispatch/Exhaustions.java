package io.tidemark.engine.dispatch;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Result;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fails the task of an index or a deletion that keeps exhausting workers' heaps. A death counts only if the worker is known to have
 * run out of memory, and all else that it was running has since succeeded elsewhere. Guarded by the board.
 */
final class Exhaustions {
    static final int LEAST_DEATHS = 3;

    /** With fewer, a node that has yet to try may have a larger heap. */
    static final int MOST_DEATHS = 5;

    /** The owner's job tries again before it gives up, and a ready index never does. */
    private static final Duration VERDICT_STANDS = Duration.ofMinutes(10);

    private static final class Death {
        List<Ticket> tickets = List.of();
        boolean exhausted;

        List<Ticket> open() {
            return tickets.stream().filter(ticket -> !ticket.result.isDone()).toList();
        }

        boolean isOnlyOf(Ticket blamed) {
            return tickets.stream()
                    .allMatch(ticket -> ticket.succeeded || ownerOf(ticket).equals(ownerOf(blamed)));
        }
    }

    private record Verdict(Result refusal, long nanos) {}

    /** By worker. */
    private final Map<String, Death> deaths = new LinkedHashMap<>();

    /** By table and owner. */
    private final Map<String, Verdict> verdicts = new HashMap<>();

    void noteDeath(WorkerState seat) {
        deaths.computeIfAbsent(seat.worker, _ -> new Death()).tickets = seat.leases.values().stream()
                .map(WorkerState.Lease::ticket)
                .filter(ticket -> !ticket.bound)
                .toList();
    }

    /** Returns whether one of the worker's tasks is still open. */
    boolean noteCause(String worker, boolean exhausted) {
        if (!(deaths.get(worker) instanceof Death death)) {
            return false;
        }
        death.exhausted |= exhausted;
        return !death.open().isEmpty();
    }

    /** The tasks that fail now, each with its result. */
    Map<Ticket, Result> judge(Collection<WorkerState> seats, long nowNanos) {
        deaths.values().removeIf(death -> death.open().isEmpty());
        verdicts.values().removeIf(verdict -> nowNanos - verdict.nanos > VERDICT_STANDS.toNanos());
        Map<Ticket, Result> failing = new LinkedHashMap<>();
        deaths.values().stream()
                .filter(death -> death.exhausted)
                .flatMap(death -> death.open().stream().filter(death::isOnlyOf))
                .filter(ticket -> !ticket.owner.isEmpty())
                .collect(Collectors.groupingBy(ticket -> ticket, LinkedHashMap::new, Collectors.counting()))
                .forEach((ticket, count) -> {
                    if (count >= MOST_DEATHS
                            || (count >= LEAST_DEATHS && !WorkerDeaths.anotherHasYetToTry(ticket, seats, nowNanos))) {
                        failing.put(ticket, refusalOf(ticket, count));
                    }
                });
        failing.forEach((ticket, refusal) -> verdicts.put(ownerOf(ticket), new Verdict(refusal, nowNanos)));
        return failing;
    }

    /** For a new task, if another of its owner has lately failed here. */
    @Nullable
    Result verdictOn(Ticket ticket) {
        return !verdicts.isEmpty() && verdicts.get(ownerOf(ticket)) instanceof Verdict verdict ? verdict.refusal : null;
    }

    private static Result refusalOf(Ticket ticket, long deaths) {
        return Result.of(new Failure(
                ErrorCode.TOO_LARGE,
                deaths + " workers have run out of memory under the task "
                        + ticket.task().subject() + ". Give the workers more memory, or fewer slots.",
                null));
    }

    private static String ownerOf(Ticket ticket) {
        return ticket.table + " " + ticket.owner;
    }
}
