package io.tidemark.engine.folding;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.vector.DeleteLogShard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has shards of deletes merged by ranges of addresses, which it picks from their samples. */
public record DeleteLogMerge(Term term, Job job) {

    private static final int MOST_QUICK_TASKS = 32;

    private record Sample(long address, double deletes) {}

    /** Keeps every delete. */
    public List<DeleteLogShard> of(List<DeleteLogShard> shards) {
        return merge(shards, false, false).shards();
    }

    /** Leaves out the deletes that the job's snapshot does not need, and finds the files that are worth folding. */
    MergeDeletes.Done review(List<DeleteLogShard> shards, boolean all) {
        return merge(shards, true, all);
    }

    private MergeDeletes.Done merge(List<DeleteLogShard> shards, boolean review, boolean all) {
        List<Long> cuts = cuts(shards);
        TaskGroup group =
                review || cuts.size() > MOST_QUICK_TASKS ? new TaskGroup(Lane.UPKEEP, true) : new TaskGroup(Lane.QUICK);
        List<CompletableFuture<MergeDeletes.Done>> tasks = new ArrayList<>();
        for (int range = 0; range + 1 < cuts.size(); range++) {
            long from = cuts.get(range);
            long to = cuts.get(range + 1);
            List<DeleteLogShard> inputs = shards.stream()
                    .filter(shard -> shard.first() < to && shard.last() >= from)
                    .toList();
            FileLimits limits = review
                    ? FileLimits.of(job.snapshot()
                            .retainedFiles(Address.fileId(from), Address.fileId(to) + 1)
                            .toList())
                    : null;
            tasks.add(job.run(new MergeDeletes(inputs, from, to, limits, all, job.output()), group));
        }
        List<MergeDeletes.Done> done = job.awaitAll(tasks);
        return new MergeDeletes.Done(
                done.stream().flatMap(range -> range.shards().stream()).toList(),
                done.stream()
                        .flatMap(range -> range.worthFolding().stream())
                        .distinct()
                        .toList());
    }

    /** From the first address to beyond the last. */
    private List<Long> cuts(List<DeleteLogShard> shards) {
        List<Sample> samples = shards.stream()
                .flatMap(shard -> shard.samples().stream()
                        .map(address -> new Sample(
                                address,
                                (double) shard.deletes() / shard.samples().size())))
                .sorted(Comparator.comparingLong(Sample::address))
                .toList();
        double share = term.shuffleRows(
                shards.stream().mapToLong(DeleteLogShard::deletes).sum());
        return Stream.concat(
                        Groups.packed(samples, sample -> sample.deletes() / share).stream()
                                .map(range -> range.getFirst().address()),
                        Stream.of(samples.getLast().address() + 1))
                .distinct()
                .toList();
    }
}
