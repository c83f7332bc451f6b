package io.tidemark.engine.command;

import io.tidemark.engine.build.IndexTasks;

/** Has what a damaged object held of an index rebuilt from the data. */
public record ReportDamagedRun(long index, String location) implements Command {
    @Override
    public long run(Leadership leader) {
        IndexTasks.reportDamage(leader.term(), index, location);
        return leader.term().confirmedState().instant();
    }
}
