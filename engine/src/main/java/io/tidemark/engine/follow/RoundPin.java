package io.tidemark.engine.follow;

import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.Pin;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pin of a round that turns out to need one. */
final class RoundPin implements AutoCloseable, PlainSteps.Destination {
    private final Term term;
    private @Nullable CompletableFuture<Job> taking;

    /** @param needed it is then taken while the round does other things */
    RoundPin(Term term, boolean needed) {
        this.term = term;
        this.taking = needed ? term.scheduler().fork(() -> take(term)) : null;
    }

    Job job() {
        if (taking == null) {
            taking = CompletableFuture.completedFuture(take(term));
        }
        return term.scheduler().await(taking);
    }

    @Override
    public long pin() {
        return job().pin();
    }

    @Override
    public String name(String kind) {
        return job().output().names(term.node(), kind).get();
    }

    @Override
    public void close() {
        if (taking != null) {
            var unused = taking.thenAccept(Job::close);
        }
    }

    private static Job take(Term term) {
        return Job.pinned(term, Pin.Kind.FOLLOW, Duration.ZERO);
    }
}
