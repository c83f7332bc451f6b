package io.tidemark.engine.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs a follower's tasks. They read only the source and the latest vectors, so they need no pin against cleanup.
 *
 * @param noteProgress is told of each awaited task that ends
 */
record Workers(Scheduler scheduler, TaskBoard board, Lifetime lifetime, String tableId, Runnable noteProgress) {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    /** Closing it withdraws the tasks that are left. */
    record Begun<R>(Workers workers, List<CompletableFuture<Result>> submitted, List<CompletableFuture<R>> decoded)
            implements AutoCloseable {
        List<R> results() {
            return IntStream.range(0, decoded.size()).mapToObj(this::result).toList();
        }

        R result(int task) {
            return workers.await(decoded.get(task));
        }

        @Override
        public void close() {
            submitted.forEach(task -> task.cancel(false));
        }
    }

    Workers(Term term, Runnable noteProgress) {
        this(term.scheduler(), term.board(), term.lifetime(), term.state().id(), noteProgress);
    }

    <R> R run(Task<R> task, boolean small) {
        return runAll(List.of(task), small).getFirst();
    }

    /** @param small they take moments, so they run beside the workers' slots, as reads are waiting */
    <R> List<R> runAll(List<? extends Task<R>> tasks, boolean small) {
        return runAll(tasks, groupFor(small));
    }

    <R> List<R> runAll(List<? extends Task<R>> tasks, TaskGroup group) {
        try (Begun<R> begun = begin(tasks, group)) {
            return begun.results();
        }
    }

    <R> Begun<R> begin(List<? extends Task<R>> tasks, boolean small) {
        return begin(tasks, groupFor(small));
    }

    private <R> Begun<R> begin(List<? extends Task<R>> tasks, TaskGroup group) {
        List<CompletableFuture<Result>> submitted = tasks.stream()
                .map(task -> board.submit(tableId, task, group, null))
                .toList();
        // Each on the thread that brings it, since one thread would take seconds for a large table's entries.
        return new Begun<>(
                this,
                submitted,
                IntStream.range(0, tasks.size())
                        .mapToObj(task -> submitted
                                .get(task)
                                .thenApply(result -> result.get(tasks.get(task).resultType())))
                        .toList());
    }

    private static TaskGroup groupFor(boolean small) {
        return small ? TaskGroup.awaited() : new TaskGroup(Lane.UPKEEP, true);
    }

    <T> T await(CompletableFuture<T> task) {
        while (!scheduler.awaitDone(task, CHECK_INTERVAL)) {
            if (!lifetime.alive()) {
                throw Term.ended();
            }
        }
        noteProgress.run();
        return scheduler.await(task);
    }
}
