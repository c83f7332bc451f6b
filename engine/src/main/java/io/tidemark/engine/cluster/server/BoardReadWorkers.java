package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives a table's reads to the workers that poll this server. Each worker has one of their tasks at a time, on all its cores.
 */
final class BoardReadWorkers implements ReadWorkers {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final Scheduler scheduler;
    private final TaskBoard board;
    private final String tableId;
    private final Map<String, CompletableFuture<?>> lastInLine = new ConcurrentHashMap<>();

    BoardReadWorkers(Scheduler scheduler, TaskBoard board, String tableId) {
        this.scheduler = scheduler;
        this.board = board;
        this.tableId = tableId;
    }

    @Override
    public int count() {
        return board.workersByName().size();
    }

    @Override
    public <R> Optional<R> tryRun(Task<R> task, int number) {
        // Every server must choose alike, or each worker would have to cache every file.
        List<String> workers = board.workersByName();
        if (workers.isEmpty()) {
            return Optional.empty();
        }
        String worker = workers.get(Math.floorMod(number, workers.size()));
        long startNanos = scheduler.nanoTime();
        CompletableFuture<Boolean> mine = new CompletableFuture<>();
        try {
            CompletableFuture<?> before = lastInLine.put(worker, mine);
            return before == null || endsInTime(before, startNanos) ? run(task, worker) : Optional.empty();
        } finally {
            lastInLine.remove(worker, mine);
            mine.complete(true);
        }
    }

    @Override
    public <R> R runAsUpkeep(Task<R> task) {
        CompletableFuture<Result> running = board.submit(tableId, task, new TaskGroup(Lane.UPKEEP), null);
        try {
            while (!scheduler.awaitWhileWanted(running, CHECK_INTERVAL)) {
                if (board.slots() == 0) {
                    throw ReadWorkers.noWorker();
                }
            }
            return scheduler.await(running).get(task.resultType());
        } finally {
            running.cancel(false);
        }
    }

    private <R> Optional<R> run(Task<R> task, String worker) {
        CompletableFuture<Result> running = board.submit(tableId, task, new TaskGroup(Lane.READ), worker);
        try {
            return endsInTime(running, scheduler.nanoTime())
                    ? Optional.of(scheduler.await(running))
                            .filter(result -> result.failure() == null)
                            .map(result -> result.get(task.resultType()))
                    : Optional.empty();
        } finally {
            running.cancel(false);
        }
    }

    private boolean endsInTime(CompletableFuture<?> future, long startNanos) {
        Duration left = PATIENCE.minus(scheduler.since(startNanos));
        return scheduler.awaitWhileWanted(future, left.isNegative() ? Duration.ZERO : left);
    }
}
