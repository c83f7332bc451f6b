package io.tidemark.engine.command;

import io.tidemark.timeline.change.IndexFailed;

/** Marks a building index failed. */
public record AbortIndex(long index) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term()
                .record(new IndexFailed(index, "The build was aborted"))
                .instant();
    }
}
