package io.tidemark.engine.index;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.build.MergeRange;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.MergeAbandoned;
import io.tidemark.timeline.change.MergeAdvanced;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.Merge;
import java.util.List;
import java.util.stream.IntStream;

/** Does the ranges that a recorded merge still lacks, and records each. */
record LargeMerge(Term term, IndexSpec index, long id) {
    void finish() {
        try (Job job = Job.merging(term, index.id(), id)) {
            Coverage coverage = job.snapshot().index(index.id()).coverage();
            if (coverage.merges().get(id) instanceof Merge merge) {
                List<RangeMerge> ranges = MergePlan.ranges(merge.runsIn(coverage), merge.cuts());
                Slice mask = merge.erasing().isEmpty() ? null : EntryErasure.storeMask(term, job, merge, coverage);
                TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
                job.awaitAll(IntStream.range(0, ranges.size())
                        .filter(range -> !merge.ranges().containsKey(range))
                        .mapToObj(range -> IndexTasks.merge(
                                        job,
                                        tasks,
                                        new MergeRange(
                                                index.layout(),
                                                ranges.get(range),
                                                List.of(),
                                                List.of(),
                                                job.output(),
                                                mask,
                                                EntryShape.of(index)))
                                .thenCompose(shards -> job.record(new MergeAdvanced(index.id(), id, range, shards))))
                        .toList());
            }
        } catch (TidemarkException failure) {
            // Its own last record ends its pin too, and may do so before the reply to that record.
            if (!term.confirmedState().pinned(id)) {
                return;
            }
            if (failure.code() != ErrorCode.UNAVAILABLE) {
                term.record(new MergeAbandoned(index.id(), id));
            }
            throw failure;
        }
    }
}
