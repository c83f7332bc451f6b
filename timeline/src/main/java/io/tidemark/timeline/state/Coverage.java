package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.Run;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * An index's runs by id, and the ids of the files outside the backfill's share that no run covers.
 *
 * @param merges by id
 */
public record Coverage(
        TreePMap<Long, StoredRun> runs,
        long nextRunId,
        TreePSet<Long> debt,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) TreePMap<Long, Merge> merges) {
    static final Coverage EMPTY = new Coverage(TreePMap.empty(), 0, TreePSet.empty(), TreePMap.empty());

    public Coverage {
        merges = Objects.requireNonNullElse(merges, TreePMap.empty());
    }

    public Coverage plus(Run run, long timeMillis) {
        return plus(run, timeMillis, List.of());
    }

    public Coverage plus(Run run, long timeMillis, List<String> damaged) {
        return run.coveredRows().findAny().isEmpty()
                ? this
                : new Coverage(
                        runs.plus(nextRunId, new StoredRun(nextRunId, run, timeMillis, damaged)),
                        nextRunId + 1,
                        debt,
                        merges);
    }

    public Coverage with(StoredRun changed) {
        return new Coverage(runs.plus(changed.id(), changed), nextRunId, debt, merges);
    }

    /** Also ends the merges that they are inputs of. */
    public Coverage minusRuns(List<Long> ids) {
        return new Coverage(runs.minusAll(ids), nextRunId, debt, merges.minusAll(mergesOf(ids)));
    }

    public Coverage plusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.plusAll(fileIds), merges);
    }

    public Coverage minusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.minusAll(fileIds), merges);
    }

    public Coverage with(Merge merge) {
        return new Coverage(runs, nextRunId, debt, merges.plus(merge.id(), merge));
    }

    public Coverage minusMerge(long id) {
        return new Coverage(runs, nextRunId, debt, merges.minus(id));
    }

    /** The ids of the merges that have one of these runs as an input. */
    public List<Long> mergesOf(List<Long> runIds) {
        return merges.values().stream()
                .filter(merge -> !Collections.disjoint(merge.inputs(), runIds))
                .map(Merge::id)
                .toList();
    }
}
