package io.tidemark.engine.command;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;

/** Plans an index and starts its build. The reply is the index's id. */
public record CreateIndex(IndexPlanned plan) implements Alteration {
    @Override
    public long run(Leadership leader) {
        Term term = leader.term();
        Outcome planned = term.record(plan);
        leader.indexes().startMissing();
        if (planned.recorded()) {
            term.record(LockTimed.of(planned.instant(), LockTimed.Step.PLAN, planned.lockTime()));
        }
        return planned.instant();
    }
}
