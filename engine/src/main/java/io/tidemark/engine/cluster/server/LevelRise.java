package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.LevelRaised;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Raises a table that this server sequences to the level that the nodes agree on, after the migrations which that level stands for. */
final class LevelRise {
    private static final Duration PAUSE_AFTER_FAILING = Duration.ofSeconds(10);

    private final Host host;
    private final Scheduler scheduler;
    private final AtomicBoolean underWay = new AtomicBoolean();
    private volatile long notBeforeNanos;

    LevelRise(Host host) {
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.notBeforeNanos = scheduler.nanoTime();
    }

    boolean isUnderWay() {
        return underWay.get();
    }

    boolean isDue(Leadership leadership) {
        return host.placement().membership().agreedLevel()
                        > leadership.term().state().header().level()
                && !underWay.get()
                && scheduler.nanoTime() - notBeforeNanos >= 0;
    }

    void beginIfDue(Leadership leadership) {
        if (isDue(leadership) && !underWay.getAndSet(true)) {
            scheduler.startForAll(() -> raise(leadership));
        }
    }

    private void raise(Leadership leadership) {
        Term term = leadership.term();
        int agreed = host.placement().membership().agreedLevel();
        boolean raised = false;
        try {
            raised = term.lifetime().attempt("Migrating table " + term.state().name() + " to level " + agreed, () -> {
                for (int level = term.state().header().level() + 1; level <= agreed; level++) {
                    host.migrations().beforeLevel(level, leadership);
                    term.record(new LevelRaised(level));
                }
            });
        } finally {
            if (!raised && term.lifetime().alive()) {
                notBeforeNanos = scheduler.nanoTime() + PAUSE_AFTER_FAILING.toNanos();
            }
            underWay.set(false);
        }
    }
}
