package io.tidemark.engine.command;

import io.tidemark.timeline.change.IndexLimited;

/** Changes the rate limit of a running build; 0 removes it. */
public record LimitIndex(long index, long maxRowsPerSecond) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new IndexLimited(index, maxRowsPerSecond)).instant();
    }
}
