package io.tidemark.engine.command;

import io.tidemark.core.Since;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.RetentionChanged;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.Predicate;

@Since(6)
public record SetRetention(long instantSeconds) implements Alteration {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new RetentionChanged(instantSeconds)).instant();
    }

    @Override
    public Optional<Predicate<Change>> wouldUndo(TableState now) {
        return now.header().retention().instantSeconds() == instantSeconds
                ? Optional.empty()
                : Optional.of(RetentionChanged.class::isInstance);
    }
}
