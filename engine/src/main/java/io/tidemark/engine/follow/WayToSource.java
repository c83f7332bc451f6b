package io.tidemark.engine.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.SourceName;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The follower's looks at its source. If they fail or hang while another server's succeed, that one gets the table. The two take turns
 * twice, so a catalog that comes back for all moves no table. One thread at a time uses it.
 */
public final class WayToSource {
    /** Another server's look counts only within half of this, so a catalog that is slow for all moves none either. */
    public static final Duration PATIENCE = Duration.ofSeconds(2);

    /** While the catalog is away for all, the others' looks are of no use. */
    private static final Duration GAP_OF_QUESTIONS = Duration.ofSeconds(5);

    public interface OtherServers {
        /** The URL of one that has just reached the source. */
        Optional<String> findOneThatReaches(SourceName source);

        /** Returns whether that server has reached it again, and taken the table. */
        boolean handOverTo(String url, SourceName source);
    }

    private final Term term;
    private final Scheduler scheduler;
    private final OtherServers others;
    private @Nullable Long askedNanos;

    WayToSource(Term term, OtherServers others) {
        this.term = term;
        this.scheduler = term.scheduler();
        this.others = others;
    }

    SourceHead look(SourceName source) {
        CompletableFuture<SourceHead> look = begin(source);
        while (!succeedsInTime(look)) {
            if (isTimeToAsk() && others.findOneThatReaches(source).orElse(null) instanceof String url) {
                CompletableFuture<SourceHead> again = begin(source);
                if (succeedsInTime(again)) {
                    return again.resultNow();
                }
                if (look.state() != Future.State.SUCCESS && others.handOverTo(url, source)) {
                    throw Term.ended();
                }
            }
            if (look.isDone()) {
                break;
            }
            if (!term.lifetime().alive()) {
                throw Term.ended();
            }
        }
        return scheduler.await(look);
    }

    private CompletableFuture<SourceHead> begin(SourceName source) {
        return scheduler.fork(() -> term.node().sources().look(source));
    }

    private boolean succeedsInTime(CompletableFuture<SourceHead> look) {
        return scheduler.awaitDone(look, PATIENCE) && look.state() == Future.State.SUCCESS;
    }

    private boolean isTimeToAsk() {
        boolean due = askedNanos == null || scheduler.since(askedNanos).compareTo(GAP_OF_QUESTIONS) >= 0;
        askedNanos = due ? Long.valueOf(scheduler.nanoTime()) : askedNanos;
        return due;
    }
}
