package io.tidemark.engine.settling;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.folding.DeleteLogMerge;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers find one pass's deletes: deal, sift, probe and merge.
 *
 * @param unfit the ids of the indexes that have too many rows for a hash. It adds those that it finds.
 */
record RoundSteps(Term term, Job job, RangeOwners keepers, Set<Long> unfit, RoundPlan plan) {
    private static final int DOUBTS_PER_KEY = 8;
    private static final int FEW_DOUBTS = 1 << 16;

    /**
     * Runs and records a round. Returns how many keys it has settled, or nothing if it had better begin again.
     *
     * @param state the job's snapshot, or that with fewer keys
     */
    static OptionalLong settle(
            Term term,
            Job job,
            RangeOwners keepers,
            Set<Long> unfit,
            TableState state,
            long mostKeys,
            Predicate<DataFile> readable) {
        long through = RoundPlan.reach(state, mostKeys);
        List<RoundPlan> passes = RoundPlan.of(state, through, readable, index -> !unfit.contains(index.id()));
        List<DeleteLogShard> pieces = new ArrayList<>();
        RoundPlan doubted = null;
        for (RoundPlan pass : passes) {
            if (pass.hasWork()) {
                if (!(new RoundSteps(term, job, keepers, unfit, pass).run() instanceof List<DeleteLogShard> found)) {
                    return OptionalLong.empty();
                }
                pieces.addAll(found);
                doubted = pass.index() != null && state.following() != null ? pass : doubted;
            }
        }
        job.await(job.record(new DeletesLogged(
                job.pin(),
                through,
                passes.stream()
                        .flatMap(pass -> pass.behind().stream())
                        .distinct()
                        .toList(),
                pieces.size() <= 1 ? pieces : new DeleteLogMerge(term, job).of(pieces),
                doubted == null ? null : doubted.columns(),
                doubted != null && doubted.hashed() != null)));
        return OptionalLong.of(passes.stream().mapToLong(RoundPlan::keyCount).sum());
    }

    /** Null if the round had better begin again. */
    private @Nullable List<DeleteLogShard> run() {
        TableState state = job.snapshot();

        List<String> choice = keepers.choose(state);
        int ranges = choice.size();
        while (plan.keyCount() / ranges > term.shuffleRows(plan.keyCount())) {
            ranges *= 2;
        }
        List<ShuffleKeys.Done> dealt = deal(ranges);
        ShuffledRows writes = ShuffledRows.join(dealt.stream().map(ShuffleKeys.Done::writes));
        // There are no writes if all were ignored.
        ShuffledRows sifted = writes.objects().isEmpty() ? writes : sift(writes, ranges);
        if (sifted == null) {
            return null;
        }
        List<SettleRange.Done> settled = settleRanges(choice, ranges, writes, sifted);
        if (plan.index() instanceof Index index && settled.stream().anyMatch(SettleRange.Done::tooManyHits)) {
            unfit.add(index.id());
            return null;
        }
        List<DeleteLogShard> pieces = new ArrayList<>();
        settled.forEach(done -> pieces.addAll(done.deletes()));
        dealt.forEach(done -> pieces.addAll(done.deletes()));
        return pieces;
    }

    /** With no index to probe, no worker is better than another. */
    private CompletableFuture<SettleRange.Done> start(SettleRange task, TaskGroup group, String keeper) {
        return plan.index() == null ? job.run(task, group) : keepers.run(job, task, group, keeper);
    }

    private List<ShuffleKeys.Done> deal(int ranges) {
        TaskGroup group = new TaskGroup(Lane.QUICK);
        int keysPerTask = Math.ceilDiv(term.shuffleRows(plan.keyCount()), 2);
        return job.awaitAll(plan.stretches(keysPerTask, term.settings().packParts()).stream()
                .map(stretches -> job.run(new ShuffleKeys(stretches, ranges, job.output(), plan.hashed()), group))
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

        List<CompletableFuture<ShuffledRows>> tasks =
                Groups.ofRows(step, 2 * term.taskRows(rows), IndexTasks.FILES_PER_TASK).stream()
                        .map(files -> job.run(
                                new ScanUnindexedKeys(
                                        plan.columns(),
                                        files,
                                        writes,
                                        plan.keyCount(),
                                        ranges,
                                        job.output(),
                                        plan.hashed()),
                                group))
                        .map(job::vital)
                        .toList();
        List<ShuffledRows> found = new ArrayList<>();
        for (CompletableFuture<ShuffledRows> task : tasks) {
            if (plan.index() == null && IndexShare.usable(term.state(), index -> !unfit.contains(index.id())) != null) {
                return null;
            }
            found.add(job.await(task));
        }
        return ShuffledRows.join(found.stream());
    }

    /** Hot keys are remembered by their digests, which do not tell their columns. */
    private String nameOfHotKeys() {
        return plan.window().source() == null
                ? keepers.termName()
                : plan.columns().stream()
                        .map(column -> HexFormat.of().toHexDigits(column.id()))
                        .collect(Collectors.joining("", keepers.termName(), ""));
    }

    /** More would cost every reader more than one scan of the table's keys costs this round. */
    private long mostInDoubt(int ranges) {
        long scanned = Math.max(FEW_DOUBTS, job.snapshot().files().stored().rows());
        return plan.hashed() instanceof KeyPart part
                        && part.places().size() < part.key().size()
                ? DOUBTS_PER_KEY * plan.keyCount() / ranges
                        + Math.min(scanned, term.settings().taskRows())
                : 0;
    }

    private List<SettleRange.Done> settleRanges(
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
                            HotKeys.inTerm(job.output(), nameOfHotKeys()),
                            keepers.isLent(keeper),
                            mostInDoubt(ranges)),
                    group,
                    choice.get(keeper));
            tasks.add(run.apply(false)
                    .thenCompose(
                            done -> done.lacksFiles() ? run.apply(true) : CompletableFuture.completedFuture(done)));
        }
        try {
            return job.awaitAll(tasks);
        } catch (DamagedObjectException damage) {
            if (plan.index() instanceof Index probed) {
                IndexTasks.reportDamage(term, probed.id(), damage.location());
            }
            throw damage;
        }
    }
}
