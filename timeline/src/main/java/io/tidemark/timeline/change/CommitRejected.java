package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;

/**
 * A commit's client is told that it has failed, for a cause that can be mended. Copies from before now must not commit.
 *
 * @param request names it and all its copies
 */
public record CommitRejected(String request) implements Change {

    @Override
    public Verdict decide(TableState state) {
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.ledger = draft.ledger.rejecting(request, draft.instant);
    }
}
