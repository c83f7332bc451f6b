package io.tidemark.engine.command;

import io.tidemark.core.Since;

/**
 * Says that the caller of one copy of a large commit has left. A commit that nobody waits for gives up its place in the queue for
 * memory, before anything is recorded. So a late or repeated withdrawal can cost only another try.
 */
@Since(WithdrawCommit.FEATURE_LEVEL)
public record WithdrawCommit(String requestId) implements Command {
    public static final int FEATURE_LEVEL = 7;

    @Override
    public long run(Leadership leader) {
        leader.commitCopies().turns().withdraw(requestId);
        return 0;
    }
}
