package io.tidemark.timeline.change;

import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;

/** A new run has the recent receipts from one instant up to its own. */
public record RequestsStored(long pin, long from, ReceiptRun run) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        long held = state.ledger().heldFrom();
        Checks.require(from <= held && held < run.before(), "These receipts have been stored or forgotten already");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.ledger = draft.ledger.storing(run);
    }
}
