package io.tidemark.engine.settling;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.folding.DeleteLogMerge;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the workers find one round's deletes: deal, sift, probe and merge. */
record RoundSteps(Term term, Job job, RangeOwners keepers, RoundPlan plan) {
    /** Null if the round had better begin again. */
    @Nullable
    List<DeleteLogShard> run() {
        TableState state = job.snapshot();

        List<String> choice = keepers.choose(state);
        int ranges = choice.size();
        while (plan.keyCount() / ranges > term.shuffleRows(plan.keyCount())) {
            ranges *= 2;
        }
        List<ShuffleKeys.Done> dealt = deal(ranges);
        ShuffledRows writes = ShuffledRows.join(dealt.stream().map(ShuffleKeys.Done::writes));
        ShuffledRows sifted = sift(writes, ranges);
        if (sifted == null) {
            return null;
        }
        List<DeleteLogShard> pieces = new ArrayList<>(settleRanges(choice, ranges, writes, sifted));
        dealt.forEach(done -> pieces.addAll(done.deletes()));
        return pieces.size() <= 1 ? pieces : new DeleteLogMerge(term, job).of(pieces);
    }

    /** With no index to probe, no worker is better than another. */
    private CompletableFuture<SettleRange.Done> start(SettleRange task, TaskGroup group, String keeper) {
        return plan.index() == null ? job.run(task, group) : keepers.run(job, task, group, keeper);
    }

    private List<ShuffleKeys.Done> deal(int ranges) {
        TaskGroup group = new TaskGroup(Lane.QUICK);
        int keysPerTask = Math.ceilDiv(term.shuffleRows(plan.keyCount()), 2);
        return job.awaitAll(plan.stretches(keysPerTask, term.settings().packParts()).stream()
                .map(stretches -> job.run(new ShuffleKeys(stretches, ranges, job.output()), group))
                .toList());
    }

    private @Nullable ShuffledRows sift(ShuffledRows writes, int ranges) {
        TableState state = job.snapshot();
        List<ShuffledRows> found = new ArrayList<>();
        for (List<Long> ids : Groups.ofSize(plan.sifted(), state.filesPerStep())) {
            if (!(sift(state.filesOf(ids), writes, ranges) instanceof ShuffledRows some)) {
                return null;
            }
            found.add(some);
        }
        return ShuffledRows.join(found.stream());
    }

    private @Nullable ShuffledRows sift(List<DataFile> step, ShuffledRows writes, int ranges) {
        long rows = step.stream().mapToLong(DataFile::rows).sum();
        boolean brief =
                step.size() == plan.sifted().size() && rows <= term.settings().taskRows();
        TaskGroup group = new TaskGroup(brief ? Lane.QUICK : Lane.UPKEEP);
        List<Column> keyColumns = job.snapshot().schema().keyColumns();
        List<CompletableFuture<ShuffledRows>> tasks =
                Groups.ofRows(step, 2 * term.taskRows(rows), IndexTasks.FILES_PER_TASK).stream()
                        .map(files -> job.run(
                                new ScanUnindexedKeys(keyColumns, files, writes, plan.keyCount(), ranges, job.output()),
                                group))
                        .map(job::vital)
                        .toList();
        List<ShuffledRows> found = new ArrayList<>();
        for (CompletableFuture<ShuffledRows> task : tasks) {
            if (plan.index() == null && IndexShare.usable(term.state()) != null) {
                return null;
            }
            found.add(job.await(task));
        }
        return ShuffledRows.join(found.stream());
    }

    private List<DeleteLogShard> settleRanges(
            List<String> choice, int ranges, ShuffledRows writes, ShuffledRows sifted) {
        IndexShare index = new IndexShare(job.snapshot(), plan.index(), plan.window(), term.settings());
        TaskGroup group = new TaskGroup(Lane.QUICK);
        List<CompletableFuture<SettleRange.Done>> tasks = new ArrayList<>();
        for (int range : IntStream.range(0, ranges)
                .filter(range -> !writes.range(range).isEmpty())
                .toArray()) {
            int keeper = range / (ranges / choice.size());
            Function<Boolean, CompletableFuture<SettleRange.Done>> run = withAllFiles -> start(
                    new SettleRange(
                            plan.window(),
                            HashRange.share(keeper, choice.size()),
                            writes.range(range),
                            sifted.range(range),
                            index.in(HashRange.share(range, ranges), withAllFiles),
                            HotKeys.inTerm(job.output(), keepers.termName()),
                            keepers.isLent(keeper)),
                    group,
                    choice.get(keeper));
            tasks.add(run.apply(false)
                    .thenCompose(
                            done -> done.lacksFiles() ? run.apply(true) : CompletableFuture.completedFuture(done)));
        }
        try {
            return job.awaitAll(tasks).stream()
                    .flatMap(done -> done.deletes().stream())
                    .toList();
        } catch (DamagedObjectException damage) {
            if (plan.index() instanceof Index probed) {
                IndexTasks.reportDamage(term, probed.id(), damage.location());
            }
            throw damage;
        }
    }
}
