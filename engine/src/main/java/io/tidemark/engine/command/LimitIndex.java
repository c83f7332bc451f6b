package io.tidemark.engine.command;

import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.IndexLimited;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.Predicate;

/** Changes the rate limit of a running build; 0 removes it. */
public record LimitIndex(long index, long maxRowsPerSecond) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new IndexLimited(index, maxRowsPerSecond)).instant();
    }

    @Override
    public Optional<Predicate<Change>> wouldUndo(TableState now) {
        return !now.index(index).building() || now.index(index).maxRowsPerSecond() == maxRowsPerSecond
                ? Optional.empty()
                : Optional.of(record -> record instanceof IndexLimited limited && limited.index() == index);
    }
}
