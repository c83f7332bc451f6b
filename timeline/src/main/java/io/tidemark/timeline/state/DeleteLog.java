package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogShard;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The deletes that settling has found, until they are folded into vectors. One round settles a whole snapshot, so its outcome
 * is two numbers and not an update of every file.
 *
 * @param through the instant of the last round
 * @param fileIds that round's snapshot held the file ids below this
 * @param floor every file is settled through this instant, and so is what compaction is about to add, but for those behind
 * @param behind by id, how far those files are settled that the last round could not read
 * @param runs by the instant of the record that logged their last deletes
 * @param sourceKey in a followed table, the columns of the equality deletes that are in doubt here
 */
public record DeleteLog(
        long through,
        long fileIds,
        long floor,
        TreePMap<Long, Long> behind,
        TreePMap<Long, DeleteLogRun> runs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Column> sourceKey) {
    public static DeleteLog empty(long through, long fileIds) {
        return new DeleteLog(through, fileIds, through, TreePMap.empty(), TreePMap.empty(), null);
    }

    /** Every commit up to this instant that supersedes one of the file's rows is in this log or in its vector. */
    public long settledThrough(DataFile file) {
        return Math.max(file.foldedThrough(), file.id() < fileIds ? behind.getOrDefault(file.id(), through) : 0);
    }

    public List<DeleteLogShard> shards() {
        return DeleteLogRun.shardsOf(runs.values());
    }

    public boolean hasDeletesAfter(long instant) {
        return runs.values().stream().anyMatch(run -> run.through() > instant);
    }

    /** The tail has every commit after this instant. */
    long keptAfter() {
        return behind.values().stream().reduce(floor, Math::min);
    }

    public DeleteLog with(TreePMap<Long, DeleteLogRun> changed) {
        return new DeleteLog(through, fileIds, floor, behind, changed, sourceKey);
    }

    /** All that are in doubt together must be on the same columns. */
    public boolean takesDeletesOn(List<Column> key) {
        return runs.values().stream().allMatch(DeleteLogRun::certain) || isOn(key);
    }

    public boolean isOn(List<Column> key) {
        return sourceKey != null && SourceKey.same(sourceKey, key);
    }
}
