package io.tidemark.engine.command;

import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;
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
    public boolean overtaken(TableState before, TableState now) {
        return Stream.concat(change.set().keySet().stream(), change.removed().stream())
                .anyMatch(key -> {
                    String current = now.header().properties().get(key);
                    return !Objects.equals(current, change.set().get(key))
                            && !Objects.equals(
                                    current, before.header().properties().get(key));
                });
    }
}
