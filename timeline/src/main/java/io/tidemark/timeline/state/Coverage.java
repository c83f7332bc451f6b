package io.tidemark.timeline.state;

import io.tidemark.format.run.Run;
import java.util.List;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * An index's runs by id, and the ids of the files outside the backfill's share that no run covers.
 */
public record Coverage(TreePMap<Long, StoredRun> runs, long nextRunId, TreePSet<Long> debt) {
    static final Coverage EMPTY = new Coverage(TreePMap.empty(), 0, TreePSet.empty());

    public Coverage plus(Run run, long timeMillis) {
        return run.coveredRows().findAny().isEmpty()
                ? this
                : new Coverage(runs.plus(nextRunId, new StoredRun(nextRunId, run, timeMillis)), nextRunId + 1, debt);
    }

    public Coverage minusRuns(List<Long> ids) {
        return new Coverage(runs.minusAll(ids), nextRunId, debt);
    }

    public Coverage plusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.plusAll(fileIds));
    }

    public Coverage minusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.minusAll(fileIds));
    }
}
