package io.tidemark.migrate;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.receipts.ReceiptArchiver;
import io.tidemark.timeline.state.ReceiptRun;

/** Release 0.4.0 put runs of receipts into data stores too. Each commit of files asks them, so one absent store stopped all. */
final class StrayReceipts {
    private StrayReceipts() {}

    static void moveToMainStore(Term term) {
        for (ReceiptRun run : term.state().ledger().runs()) {
            if (term.node().store().health().furtherStoreOf(run.location()).isPresent()) {
                new ReceiptArchiver(term).rewrite(run);
            }
        }
    }
}
