package io.tidemark.engine.command;

import io.tidemark.timeline.change.CommitRejected;

/** Records that a deletion was called invalid, since a late copy of it may be valid, as after its column was added. */
public record RejectDeletion(String nameOfCopies) implements Command {

    @Override
    public long run(Leadership leader) {
        return leader.term().record(new CommitRejected(nameOfCopies)).instant();
    }
}
