package io.tidemark.engine.receipts;

import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.timeline.state.ReceiptRun;

/** Reads a whole run of receipts, past every cache. It throws what it meets. */
public record ReadReceipts(ReceiptRun run) implements StorageTask<Boolean> {
    @Override
    public Boolean run(Storage node) {
        if (run.location().endsWith(RunOfRequests.EXTENSION)) {
            new RunOfRequests(node, run).requireWhole();
        } else {
            new RunOfReceipts(node, run).requireWhole();
        }
        return true;
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
