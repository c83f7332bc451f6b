package io.tidemark.engine.build;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Plans a table's indexes, and runs a {@link Build} for each that is building, also one that an earlier term began. */
public final class Builds {
    private static final Duration PAUSE_BETWEEN_ATTEMPTS = Duration.ofMillis(500);

    private final Term term;
    private final Passes passes;
    private final Set<Long> started = new HashSet<>();

    public Builds(Term term) {
        this.term = term;
        this.passes = new Passes(term);
    }

    public void start() {
        term.changes().watch(this::startMissing);
    }

    /** The first locked step. Returns the index's id. */
    public long plan(IndexPlanned plan) {
        Runnable arrived = passes.expect();
        Outcome planned;
        try {
            planned = term.record(plan);
            startMissing();
        } finally {
            arrived.run();
        }
        if (planned.recorded()) {
            term.record(LockTimed.of(planned.instant(), LockTimed.Step.PLAN, planned.lockTime()));
        }
        return planned.instant();
    }

    private synchronized void startMissing() {
        TableState state = term.state();
        started.retainAll(state.indexes().keySet());
        for (Index index : state.indexes().values()) {
            if (index.building() && started.add(index.id())) {
                Build build = new Build(term, index.spec(), passes);
                term.lifetime()
                        .repeatWhile(
                                build::goesOn,
                                "Building index " + index.name() + " of table " + state.name(),
                                PAUSE_BETWEEN_ATTEMPTS,
                                build::run);
            }
        }
    }
}
