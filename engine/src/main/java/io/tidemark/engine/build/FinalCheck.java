package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the debt to zero after the backfill, and takes the second locked step. */
final class FinalCheck {
    private static final Logger LOG = LoggerFactory.getLogger(FinalCheck.class);
    private static final int FEW_FILES = 256;

    /** The first pays the old debt, and the others that of commits which had just passed the closing. */
    private static final int PAYMENTS_WHILE_CLOSING = 4;

    /** Each try doubles it. A writer's commit stops at {@code closing_wait_millis}, and a followed snapshot, which blocks nobody, does not. */
    private static final Duration FIRST_WAIT_OF_A_COMMIT = Duration.ofMillis(800);

    private static final int MOST_DOUBLINGS = 6;
    private static final Duration BACK_OFF = Duration.ofSeconds(3);

    private final Term term;
    private final IndexSpec index;
    private final Closing closing;
    private final DebtPayer debt;
    private int doublings;

    FinalCheck(Term term, IndexSpec index, Closing closing) {
        this.term = term;
        this.index = index;
        this.closing = closing;
        // Not upkeep's lane, where the tasks of the commits that wait for this payment would go first.
        this.debt = new DebtPayer(term, index, new TaskGroup(Lane.BUILD, true));
    }

    /** Returns with the index ready, or to be called again. */
    void attempt() {
        // With few stragglers the debt is zero by luck, and no commit has to wait.
        if (passes()) {
            return;
        }
        int before;
        do {
            before = owedFiles();
            debt.payNow();
        } while (owedFiles() > FEW_FILES && owedFiles() < before / 2);
        if (passes() || passesWhileClosing()) {
            return;
        }
        if (doublings == MOST_DOUBLINGS - 1) {
            LOG.warn(
                    "The build of index {} of table {} waits for a gap between commits that bring no entries. Pause their writers, or raise closing_wait_millis.",
                    current().name(),
                    term.state().name());
        }
        doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
        long startNanos = term.scheduler().nanoTime();
        passesWhile(_ -> term.scheduler().since(startNanos).compareTo(BACK_OFF) < 0);
    }

    private boolean passesWhileClosing() {
        try (Closing.Window window = closing.open(index, FIRST_WAIT_OF_A_COMMIT.multipliedBy(1L << doublings))) {
            return passesWhile(payments -> payments < PAYMENTS_WHILE_CLOSING && window.isOpen());
        }
    }

    private boolean passesWhile(IntPredicate goesOn) {
        for (int payments = 0; goesOn.test(payments); payments++) {
            debt.payNow();
            if (passes()) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if some debt is left. */
    private boolean passes() {
        try {
            Outcome ready = term.record(new IndexReadied(index.id()));
            term.record(LockTimed.of(index.id(), LockTimed.Step.FINAL, ready.lockTime()));
            LOG.info(
                    "Index {} of table {} is ready at instant {}",
                    ready.state().index(index.id()).name(),
                    ready.state().name(),
                    ready.instant());
            return true;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.REFUSED
                    && current().building()
                    && current().backfill().finished()) {
                return false;
            }
            throw e;
        }
    }

    private int owedFiles() {
        return current().coverage().debt().size();
    }

    private Index current() {
        return term.state().index(index.id());
    }
}
