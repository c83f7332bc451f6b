package io.tidemark.engine.command;

import io.tidemark.timeline.change.TableDropped;

/** Drops the table. Its objects are deleted afterwards, by any server. */
public record DropTable() implements Command {
    @Override
    public long run(Leadership leader) {
        return leader.term().record(new TableDropped()).instant();
    }
}
