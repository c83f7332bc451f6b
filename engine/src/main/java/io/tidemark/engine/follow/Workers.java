package io.tidemark.engine.follow;

import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a follower's tasks. They read only the source and the latest vectors, so they need no pin against cleanup. */
record Workers(Term term) {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    <R> R run(Task<R> task, boolean small) {
        return runAll(List.of(task), small).getFirst();
    }

    /** @param small they take moments, so they run beside the workers' slots, as reads are waiting */
    <R> List<R> runAll(List<? extends Task<R>> tasks, boolean small) {
        TaskGroup group = small ? new TaskGroup(Lane.QUICK) : new TaskGroup(Lane.UPKEEP, true);
        List<CompletableFuture<Result>> submitted = tasks.stream()
                .map(task -> term.board().submit(term.state().id(), task, group, null))
                .toList();
        try {
            List<R> results = new ArrayList<>();
            for (int i = 0; i < tasks.size(); i++) {
                while (!term.scheduler().awaitDone(submitted.get(i), CHECK_INTERVAL)) {
                    if (!term.lifetime().alive()) {
                        throw Term.ended();
                    }
                }
                results.add(term.scheduler()
                        .await(submitted.get(i))
                        .get(tasks.get(i).resultType()));
            }
            return results;
        } finally {
            submitted.forEach(task -> task.cancel(false));
        }
    }
}
