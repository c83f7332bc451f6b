package io.tidemark.engine.command;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.TableState;

/** Changes the properties of the table with this id, and adds any columns. */
public record AlterTable(String tableId, TableAltered change) implements Command {
    @Override
    public long run(Leadership leader) {
        TableState state = leader.term().confirmedState();
        if (!state.id().equals(tableId)) {
            throw ErrorCode.NOT_FOUND.error("The table was dropped during the commit");
        }
        // An earlier try may have added them.
        boolean added = change.columns() != null && change.columns().schema().equals(state.schema());
        return leader.term()
                .record(added ? new TableAltered(null, change.set(), change.removed()) : change)
                .instant();
    }
}
