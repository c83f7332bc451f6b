package io.tidemark.engine.cleanup;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The end of a purge: every worker that is there does {@link EraseCopies}, and the servers erase in their disk caches. */
public final class CopyErasure {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private CopyErasure() {}

    public static void onEveryWorker(Term term) {
        EraseCopies task = new EraseCopies(term.state().paths());
        if (term.state().header().level() < FeatureLevel.neededBy(task)) {
            return;
        }
        // Only this lane reads through the disk cache.
        TaskGroup group = new TaskGroup(Lane.READ);
        CompletableFuture<?>[] each = term.board().workers().stream()
                .map(worker -> term.board().submit(term.state().id(), task, group, worker))
                .toArray(CompletableFuture<?>[]::new);
        term.node().store().eraseCachedIfDeleted();
        term.scheduler().awaitDone(CompletableFuture.allOf(each), LONGEST_WAIT);
        Stream.of(each).forEach(late -> late.cancel(false));
    }
}
