package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.Run;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An index's runs by id, and the ids of the files outside the backfill's share that no run covers.
 *
 * @param merges by id
 * @param erased by file id, or null for none
 */
public record Coverage(
        TreePMap<Long, StoredRun> runs,
        long nextRunId,
        IdSet debt,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) TreePMap<Long, Merge> merges,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TreePMap<Long, ErasedEntries> erased) {
    static final Coverage EMPTY = new Coverage(TreePMap.empty(), 0, IdSet.EMPTY, TreePMap.empty(), null);

    public Coverage {
        merges = Objects.requireNonNullElse(merges, TreePMap.empty());
        erased = erased == null || erased.isEmpty() ? null : erased;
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
                        merges,
                        erased);
    }

    public Coverage with(StoredRun changed) {
        return new Coverage(runs.plus(changed.id(), changed), nextRunId, debt, merges, erased);
    }

    /** Also ends the merges that they are inputs of. */
    public Coverage minusRuns(List<Long> ids) {
        return new Coverage(runs.minusAll(ids), nextRunId, debt, merges.minusAll(mergesOf(ids)), erased);
    }

    public Coverage plusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.plusAll(fileIds), merges, erasedBut(fileIds));
    }

    /** For new files, from one id up to another. */
    public Coverage plusDebt(long fromId, long toId) {
        return new Coverage(runs, nextRunId, debt.plus(fromId, toId), merges, erased);
    }

    public Coverage minusDebt(List<Long> fileIds) {
        return new Coverage(runs, nextRunId, debt.minusAll(fileIds), merges, erasedBut(fileIds));
    }

    public Coverage with(Merge merge) {
        return new Coverage(runs, nextRunId, debt, merges.plus(merge.id(), merge), erased);
    }

    public Coverage minusMerge(long id) {
        return new Coverage(runs, nextRunId, debt, merges.minus(id), erased);
    }

    public @Nullable ErasedEntries erasedOf(long fileId) {
        return erased == null ? null : erased.get(fileId);
    }

    public Coverage plusErased(Map<Long, ErasedEntries> more) {
        return new Coverage(runs, nextRunId, debt, merges, erased == null ? TreePMap.from(more) : erased.plusAll(more));
    }

    /** For files whose vectors no longer tell which entries were erased. They become debt, and no merge goes on to erase any. */
    public Coverage unerasing(Set<Long> fileIds) {
        Coverage left = this;
        for (Merge merge : merges.values()) {
            if (!Collections.disjoint(fileIds, merge.erasing().keySet())) {
                left = left.minusMerge(merge.id());
            }
        }
        Set<Long> lacking =
                fileIds.stream().filter(id -> erasedOf(id) != null).collect(Collectors.toCollection(TreeSet::new));
        for (StoredRun stored : runs.values()) {
            if (Arrays.stream(stored.run().fileIds()).anyMatch(lacking::contains)) {
                left = left.minusRuns(List.of(stored.id()))
                        .plus(
                                stored.run().retaining(id -> !lacking.contains(id)),
                                stored.timeMillis(),
                                stored.damaged());
            }
        }
        return left.plusDebt(List.copyOf(lacking));
    }

    /** A file that enters or leaves the debt has no entries, or all of them. */
    private @Nullable TreePMap<Long, ErasedEntries> erasedBut(List<Long> fileIds) {
        return erased == null ? null : erased.minusAll(fileIds);
    }

    /** The ids of the merges that have one of these runs as an input. */
    public List<Long> mergesOf(List<Long> runIds) {
        return merges.values().stream()
                .filter(merge -> !Collections.disjoint(merge.inputs(), runIds))
                .map(Merge::id)
                .toList();
    }
}
