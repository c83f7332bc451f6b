package io.tidemark.engine.command;

import io.tidemark.timeline.change.IndexLimited;
import io.tidemark.timeline.state.TableState;

/** Changes the rate limit of a running build; 0 removes it. */
public record LimitIndex(long index, long maxRowsPerSecond) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new IndexLimited(index, maxRowsPerSecond)).instant();
    }

    @Override
    public boolean overtaken(TableState before, TableState now) {
        long current = now.index(index).maxRowsPerSecond();
        return current != maxRowsPerSecond && current != before.index(index).maxRowsPerSecond();
    }
}
