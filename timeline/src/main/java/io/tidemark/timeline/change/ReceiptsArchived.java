package io.tidemark.timeline.change;

import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Takes receipts of files out of the state, since a new run has them and those of the runs that it replaces. */
public record ReceiptsArchived(long pin, List<ReceiptKey> moved, List<ReceiptRun> replaced, ReceiptRun run)
        implements Change {
    @Override
    public boolean large() {
        return true;
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(state.ledger().runs().containsAll(replaced), "A run of receipts has been replaced already");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.ledger = draft.ledger.archiving(moved, replaced, run);
    }
}
