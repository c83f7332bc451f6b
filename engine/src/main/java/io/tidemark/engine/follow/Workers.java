package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs a follower's tasks. They read only the source and the latest vectors, so they need no pin against cleanup. */
record Workers(Scheduler scheduler, TaskBoard board, Lifetime lifetime, String tableId) {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    Workers(Term term) {
        this(term.scheduler(), term.board(), term.lifetime(), term.state().id());
    }

    <R> R run(Task<R> task, boolean small) {
        return runAll(List.of(task), small).getFirst();
    }

    /** @param small they take moments, so they run beside the workers' slots, as reads are waiting */
    <R> List<R> runAll(List<? extends Task<R>> tasks, boolean small) {
        return runAll(tasks, small, () -> false);
    }

    /** Throws {@code refused} once the tasks are overtaken. */
    <R> List<R> runAll(List<? extends Task<R>> tasks, boolean small, BooleanSupplier overtaken) {
        return runAll(tasks, small ? new TaskGroup(Lane.QUICK) : new TaskGroup(Lane.UPKEEP, true), overtaken);
    }

    <R> List<R> runAll(List<? extends Task<R>> tasks, TaskGroup group, BooleanSupplier overtaken) {
        List<CompletableFuture<Result>> submitted = tasks.stream()
                .map(task -> board.submit(tableId, task, group, null))
                .toList();
        try {
            List<R> results = new ArrayList<>();
            for (int i = 0; i < tasks.size(); i++) {
                results.add(await(submitted.get(i), overtaken).get(tasks.get(i).resultType()));
            }
            return results;
        } finally {
            submitted.forEach(task -> task.cancel(false));
        }
    }

    Result await(CompletableFuture<Result> task, BooleanSupplier overtaken) {
        while (!scheduler.awaitDone(task, CHECK_INTERVAL)) {
            if (!lifetime.alive()) {
                throw Term.ended();
            }
            if (overtaken.getAsBoolean()) {
                throw ErrorCode.REFUSED.error("An index has become ready, and does this more cheaply");
            }
        }
        return scheduler.await(task);
    }
}
