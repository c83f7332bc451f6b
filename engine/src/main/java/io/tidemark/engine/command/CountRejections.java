package io.tidemark.engine.command;

import io.tidemark.core.Since;

/** Asks for the number that lets a commit in after {@link CommitCopies} has turned it away. */
@Since(CommitCopies.FEATURE_LEVEL)
public record CountRejections(long epoch) implements Command {
    @Override
    public long run(Leadership leader) {
        return leader.commitCopies().rejectionsIn(epoch);
    }
}
