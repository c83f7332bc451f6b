package io.tidemark.engine.cleanup;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The end of a purge: every worker that is there does {@link EraseCopies}, and the servers erase in their disk caches. */
public final class CopyErasure {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private CopyErasure() {}

    public static void onEveryWorker(Term term) {
        TableState state = term.state();
        // Their owner deletes them only after the purge.
        String released =
                new ReleasedFiles(term.node(), state.paths()).commonStart(state).orElse(null);
        // Only this lane reads through the disk cache.
        TaskGroup group = new TaskGroup(Lane.READ);
        CompletableFuture<?>[] each = Stream.of(
                        new EraseCopies(state.paths(), released), new EraseCopies(state.paths(), null))
                .filter(task -> FeatureLevel.neededBy(task) <= state.header().level())
                .limit(1)
                .flatMap(task -> term.board().workersAndStandbys().stream()
                        .map(worker -> term.board().submit(state.id(), task, group, worker)))
                .toArray(CompletableFuture<?>[]::new);
        term.node().store().eraseCached(released);
        term.scheduler().awaitDone(CompletableFuture.allOf(each), LONGEST_WAIT);
        Stream.of(each).forEach(late -> late.cancel(false));
    }
}
