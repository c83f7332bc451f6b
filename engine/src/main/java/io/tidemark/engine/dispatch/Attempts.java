package io.tidemark.engine.dispatch;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.engine.rpc.Failure;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The failed attempts at one task. A failure may be the worker's own, so the task goes to those who have not tried it,
 * and fails only when they have. Guarded by the board.
 */
final class Attempts {
    /** For a failure that may pass. It is also the most that one worker tries. */
    private static final int TRIES = 4;

    /** In a large cluster, this many who have done other tasks of the job speak for all. */
    private static final int PROVEN_WITNESSES = 8;

    /** The worker whose turn it is may have all its slots stuck. */
    private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long OUTAGE_MEMORY_NANOS = Duration.ofMinutes(2).toNanos();
    private static final int WORKERS_PER_WITNESS_OF_AN_OUTAGE = 8;

    private final Map<String, Integer> tries = new HashMap<>();
    private final Map<WorkerState, Failure> failures = new LinkedHashMap<>();
    private int failedTries;
    private long lastNanos;

    /** The worker never got the task, or could not read the message. */
    void lost(WorkerState seat, long nowNanos) {
        tries.merge(seat.worker, 1, Integer::sum);
        lastNanos = nowNanos;
    }

    void failed(WorkerState seat, Failure failure, long nowNanos) {
        lost(seat, nowNanos);
        failures.put(seat, failure);
        failedTries++;
        if (StoreFault.behind(failure.toException()).isPresent()) {
            seat.storeFailedNanos = nowNanos;
        }
    }

    boolean hasFailed(WorkerState seat) {
        return failures.containsKey(seat);
    }

    boolean haveFailed(Collection<WorkerState> all) {
        return failures.keySet().containsAll(all);
    }

    /** Another worker has done the task, so the fault was theirs. */
    void blame(WorkerState succeeded, Collection<WorkerState> all, long nowNanos) {
        failures.remove(succeeded);
        // The server has confirmed what is reported as missing, so the other worker only had a copy.
        failures.values().removeIf(failure -> failure.toException() instanceof MissingObjectException);
        failures.values().removeIf(failure -> isTheStoresDoing(failure, all, nowNanos));
        failures.forEach((seat, failure) -> seat.standing.setAside(failure, nowNanos));
    }

    /** A store that asks for fewer requests, or that is away for a while, fails whoever comes at the wrong moment. */
    private static boolean isTheStoresDoing(Failure failure, Collection<WorkerState> all, long nowNanos) {
        long failedLately = all.stream()
                .filter(seat -> seat.storeFailedNanos instanceof Long last && nowNanos - last < OUTAGE_MEMORY_NANOS)
                .count();
        boolean outage = failedLately > Math.max(1, all.size() / WORKERS_PER_WITNESS_OF_AN_OUTAGE);
        return StoreFault.behind(failure.toException())
                .filter(fault ->
                        fault.kind() == StoreFault.Kind.THROTTLED || (outage && fault.kind() != StoreFault.Kind.DENIED))
                .isPresent();
    }

    /** Those who have tried least go first, and among them those who are set aside go last. */
    boolean isTurnOf(WorkerState seat, Collection<WorkerState> all, long nowNanos) {
        int place = placeInLine(seat, nowNanos);
        return place == 0
                || (!tries.isEmpty() && nowNanos - lastNanos > LONGEST_TURN_NANOS)
                || all.stream().noneMatch(other -> placeInLine(other, nowNanos) < place);
    }

    /** The task's failure, or nothing while it is to be tried again. */
    Optional<Failure> verdict(Collection<WorkerState> all, TaskGroup group, long nowNanos) {
        Failure likeliest = likeliest(nowNanos);
        long proven = failures.keySet().stream()
                .filter(seat -> group.doneBy.contains(seat.worker))
                .count();
        boolean allFailed = haveFailed(all) && (!likeliest.mayPass() || failedTries >= TRIES);
        boolean othersNeverCame = failures.keySet().stream().anyMatch(seat -> triesOf(seat) >= TRIES);
        return allFailed || proven >= PROVEN_WITNESSES || othersNeverCame ? Optional.of(likeliest) : Optional.empty();
    }

    /** A finding outweighs a worker that got nowhere. Then the most voices count, and then those in good standing. */
    private Failure likeliest(long nowNanos) {
        Map<Failure, Long> voices =
                failures.values().stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return Collections.max(
                        failures.entrySet(),
                        Comparator.comparing((Map.Entry<WorkerState, Failure> said) ->
                                        !said.getValue().mayPass())
                                .thenComparing(said -> voices.getOrDefault(said.getValue(), 0L))
                                .thenComparing(said -> !said.getKey().standing.isAside(nowNanos))
                                .thenComparing(said -> said.getValue().code() == ErrorCode.UNAVAILABLE))
                .getValue();
    }

    private int placeInLine(WorkerState seat, long nowNanos) {
        return 2 * triesOf(seat) + (seat.standing.isAside(nowNanos) ? 1 : 0);
    }

    private int triesOf(WorkerState seat) {
        return tries.getOrDefault(seat.worker, 0);
    }
}
