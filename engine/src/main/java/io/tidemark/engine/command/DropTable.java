package io.tidemark.engine.command;

import io.tidemark.timeline.change.TableDropped;

/** Drops the table. Its objects are deleted afterwards, by any server, unless they are to be kept. */
public record DropTable(boolean keepFiles) implements Alteration {
    public DropTable() {
        this(false);
    }

    @Override
    public long run(Leadership leader) {
        return leader.term().record(new TableDropped(keepFiles)).instant();
    }
}
