package io.tidemark.engine.command;

import io.tidemark.timeline.change.RunDiscarded;

/** Has a damaged run rebuilt from the data. */
public record DiscardRun(long index, long run) implements Command {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new RunDiscarded(index, run)).instant();
    }
}
