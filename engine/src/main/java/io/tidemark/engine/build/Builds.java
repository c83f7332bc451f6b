package io.tidemark.engine.build;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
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

    /** The first locked step. Returns the plan's instant. */
    public long plan(List<IndexPlanned> plans) {
        Runnable arrived = passes.expect();
        Outcome planned;
        try {
            planned = term.record(IndexesPlanned.of(
                    plans.stream().map(IndexPlanned::withDefaultLayout).toList(),
                    term.state().header()));
            startMissing();
        } finally {
            arrived.run();
        }
        if (planned.recorded()) {
            List<Change> times = plans.stream()
                    .map(plan -> planned.state().index(plan.name()).id())
                    .<Change>map(id -> LockTimed.of(id, LockTimed.Step.PLAN, planned.lockTime()))
                    .toList();
            term.sequencer().submitTogether(times, Duration.ZERO).forEach(term.scheduler()::await);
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
