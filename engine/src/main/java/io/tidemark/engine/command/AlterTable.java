package io.tidemark.engine.command;

import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes the table's properties, and adds any columns. */
public record AlterTable(TableAltered change) implements Alteration {
    @Override
    public long run(Leadership leader) {
        TableState state = leader.term().confirmedState();

        // An earlier try may have added them.
        boolean added = change.columns() != null && change.columns().schema().equals(state.schema());
        return leader.term()
                .record(added ? new TableAltered(null, change.set(), change.removed()) : change)
                .instant();
    }

    @Override
    public Optional<Predicate<Change>> wouldUndo(TableState now) {
        Set<String> differing = keysOf(change)
                .filter(key -> !Objects.equals(
                        now.header().properties().get(key), change.set().get(key)))
                .collect(Collectors.toSet());
        return differing.isEmpty()
                ? Optional.empty()
                : Optional.of(record -> record instanceof TableAltered altered
                        && keysOf(altered).anyMatch(differing::contains));
    }

    private static Stream<String> keysOf(TableAltered altered) {
        return Stream.concat(altered.set().keySet().stream(), altered.removed().stream());
    }
}
