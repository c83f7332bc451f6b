package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Debt;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pays the debt after the backfill, and takes the second locked step. Writers that bring no entries may never leave a moment
 * with no debt. So once payments gain little, the start of the last one is the cut, and what came during it stays debt.
 */
final class FinalCheck {
    private static final Logger LOG = LoggerFactory.getLogger(FinalCheck.class);
    private static final int PAYMENTS_BEFORE_A_CUT = 2;
    /** Of the debt that a cut may leave. A ready index of such a table owes about as much between two payments. */
    private static final double NOT_WORTH_A_PAYMENT = 1.0 / 32;

    private static final int PAYMENTS_BEFORE_A_WARNING = 8;

    private final Term term;
    private final IndexSpec index;
    private final DebtPayer payer;

    FinalCheck(Term term, IndexSpec index) {
        this.term = term;
        this.index = index;
        this.payer = new DebtPayer(term, index, new TaskGroup(Lane.BUILD, true));
    }

    /** Returns with the index ready, or to be called again. */
    void attempt() {
        for (int payments = 1; !passes(IndexReadied.whole(index.id())); payments++) {
            try (Job job = Job.pinned(term, Pin.Kind.INDEX, Duration.ZERO)) {
                if (!isClosing(job.snapshot())) {
                    return;
                }
                LOG.debug(
                        "Table {} closes index {} with a payment from instant {}",
                        job.snapshot().id(),
                        index.id(),
                        job.pin());
                payer.payAll(job);
                Debt left = debt(term.state());
                boolean halved = left.weight() < debt(job.snapshot()).weight() / 2;
                boolean gainsLittle =
                        left.weight() <= NOT_WORTH_A_PAYMENT || (payments >= PAYMENTS_BEFORE_A_CUT && !halved);
                if (gainsLittle && passes(new IndexReadied(index.id(), job.pin()))) {
                    return;
                }
                if (payments == PAYMENTS_BEFORE_A_WARNING && !halved && !left.isSmall()) {
                    LOG.warn(
                            "Files come into table {} faster than workers cover them for index {}. Add workers.",
                            term.state().name(),
                            term.state().index(index.id()).name());
                }
            }
        }
    }

    /** Returns false if too much debt is left. */
    private boolean passes(IndexReadied check) {
        // A check that is sure to be refused would only take the lock from commits.
        if (!check.allows(debt(term.state()))) {
            return false;
        }
        try {
            Outcome ready = term.record(check);
            term.record(LockTimed.of(index.id(), LockTimed.Step.FINAL, ready.lockTime()));
            LOG.info(
                    "Index {} of table {} is ready at instant {}",
                    ready.state().index(index.id()).name(),
                    ready.state().name(),
                    ready.instant());
            return true;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.REFUSED && isClosing(term.state())) {
                return false;
            }
            throw e;
        }
    }

    private boolean isClosing(TableState state) {
        Index now = state.index(index.id());
        return now.building() && now.backfill().finished();
    }

    private Debt debt(TableState state) {
        return Debt.of(state, state.index(index.id()));
    }
}
