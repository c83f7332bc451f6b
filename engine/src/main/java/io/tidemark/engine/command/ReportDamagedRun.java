package io.tidemark.engine.command;

import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.repair.LostKeys;

/** Has what a damaged object held of an index, or of the tail, rebuilt from the data. A data file is noted for the next repair. */
public record ReportDamagedRun(long index, String location) implements Command {

    @Override
    public long run(Leadership leader) {
        leader.term().lostFiles().noteSuspect(location);
        new LostKeys(leader.term()).remake(location);
        IndexTasks.reportDamage(leader.term(), index, location);
        return leader.term().confirmedState().instant();
    }
}
