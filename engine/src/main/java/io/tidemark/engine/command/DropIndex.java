package io.tidemark.engine.command;

import io.tidemark.timeline.change.IndexDropped;

/** Removes an index, by id so that a repeat cannot hit a newer one of the same name. */
public record DropIndex(long index) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new IndexDropped(index)).instant();
    }
}
