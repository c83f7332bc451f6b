package io.tidemark.engine.folding;

import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.vector.DeathShard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has shards of deaths merged by ranges of addresses, which it picks from their samples. */
public record DeathMerge(Term term, Job job) {

    private static final int MOST_QUICK_TASKS = 32;

    private record Sample(long address, double deaths) {}

    /** Keeps every death. */
    public List<DeathShard> of(List<DeathShard> shards) {
        return merge(shards, false, false).shards();
    }

    /** Leaves out the deaths that the job's snapshot does not need, and finds the files that are worth folding. */
    MergeDeaths.Done review(List<DeathShard> shards, boolean all) {
        return merge(shards, true, all);
    }

    private MergeDeaths.Done merge(List<DeathShard> shards, boolean review, boolean all) {
        List<Long> cuts = cuts(shards);
        TaskGroup group =
                review || cuts.size() > MOST_QUICK_TASKS ? new TaskGroup(Lane.UPKEEP, true) : new TaskGroup(Lane.QUICK);
        List<CompletableFuture<MergeDeaths.Done>> tasks = new ArrayList<>();
        for (int range = 0; range + 1 < cuts.size(); range++) {
            long from = cuts.get(range);
            long to = cuts.get(range + 1);
            List<DeathShard> inputs = shards.stream()
                    .filter(shard -> shard.first() < to && shard.last() >= from)
                    .toList();
            FileLimits limits = review
                    ? FileLimits.of(job.snapshot()
                            .retainedFiles(Address.fileId(from), Address.fileId(to) + 1)
                            .toList())
                    : null;
            tasks.add(job.run(new MergeDeaths(inputs, from, to, limits, all, job.output()), group));
        }
        List<MergeDeaths.Done> done = job.awaitAll(tasks);
        return new MergeDeaths.Done(
                done.stream().flatMap(range -> range.shards().stream()).toList(),
                done.stream()
                        .flatMap(range -> range.worthFolding().stream())
                        .distinct()
                        .toList());
    }

    /** From the first address to beyond the last. */
    private List<Long> cuts(List<DeathShard> shards) {
        List<Sample> samples = shards.stream()
                .flatMap(shard -> shard.samples().stream()
                        .map(address -> new Sample(
                                address,
                                (double) shard.deaths() / shard.samples().size())))
                .sorted(Comparator.comparingLong(Sample::address))
                .toList();
        double share =
                term.shuffleRows(shards.stream().mapToLong(DeathShard::deaths).sum());
        return Stream.concat(
                        Groups.packed(samples, sample -> sample.deaths() / share).stream()
                                .map(range -> range.getFirst().address()),
                        Stream.of(samples.getLast().address() + 1))
                .distinct()
                .toList();
    }
}
