package io.tidemark.engine.command;

import com.fasterxml.jackson.annotation.JsonValue;

/** Asks for the number that lets a commit in after {@link CommitCopies} has turned it away. */
public record CountRejections(long epoch) implements SequencerRequest<CountRejections.Rejections> {
    public record Rejections(@JsonValue long count) {}

    @Override
    public Rejections answer(Leadership leader) {
        return new Rejections(leader.commitCopies().rejectionsIn(epoch));
    }

    @Override
    public Class<Rejections> replyType() {
        return Rejections.class;
    }
}
