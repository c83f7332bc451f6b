package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.MergeSource;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.RangeMerged;
import io.tidemark.timeline.state.Segment;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has workers merge the ranges of a sorted segment that the timeline has not recorded yet.
 *
 * @param segment as the timeline is about to have it, so that the tasks need not wait for the record of its cuts
 * @param accepted as the timeline has it, with the instant of its cuts
 */
record SegmentMerge(
        Term term, Job job, IndexSpec index, Pacer pacer, Segment segment, CompletableFuture<Segment> accepted) {
    /** Every merge makes a request for each clipping task, and all of them wait for the slowest. */
    private static final int LEAST_CLIPPING_TASKS = 32;

    private static final long MOST_DIRECTORY_BYTES_PER_TASK = 16 << 20;

    private interface RangeTasks {
        CompletableFuture<List<Shard>> start(int place, TaskGroup group, CompletableFuture<?> noLongerNeeded);
    }

    void run() {
        merge(false);
    }

    /** The tasks of an earlier attempt may still be running. */
    void resume() {
        merge(true);
    }

    private void merge(boolean resumed) {
        Segment.Cuts cuts = Objects.requireNonNull(segment.cuts());
        List<Run> pieces = segment.pieceRuns();
        CompletableFuture<Long> cutInstant = job.vital(term.scheduler().fork(() -> instantOfCuts(job.await(accepted))));
        if (cuts.points().isEmpty() && needsNoMerge(pieces)) {
            job.record(new RangeMerged(
                    index.id(),
                    segment.fromId(),
                    job.await(cutInstant),
                    0,
                    pieces.getFirst().shards()));
            hurryRecords();
            return;
        }
        List<Integer> wanted = IntStream.rangeClosed(0, cuts.points().size())
                .filter(range -> !segment.ranges().containsKey(range))
                .boxed()
                .toList();
        long rows = IndexTasks.coveredRows(pieces);
        PieceHolders keepers = new PieceHolders(segment);
        boolean large = Sizes.isLarge(rows, term.settings());
        MergeReceipts receipts =
                large ? new MergeReceipts(term.node(), job, MergeReceipts.nameOf(job.await(accepted))) : null;
        Map<Integer, CompletableFuture<List<Shard>>> merged = new TreeMap<>();
        List<CompletableFuture<Void>> recorded = new ArrayList<>();
        for (int range : wanted) {
            CompletableFuture<List<Shard>> result = new CompletableFuture<>();
            merged.put(range, result);
            recorded.add(job.vital(result.thenAcceptBoth(
                    cutInstant,
                    (shards, instant) ->
                            job.record(new RangeMerged(index.id(), segment.fromId(), instant, range, shards)))));
        }
        List<Integer> places = IntStream.range(0, wanted.size()).boxed().toList();
        if (resumed && receipts != null) {
            term.scheduler().start(() -> receipts.collect(merged));
            // The first ranges are those that were running, so they get the most time to end.
            places = places.reversed();
        }
        RangeTasks tasks = large
                ? ofClippings(pieces, cuts.points(), wanted, keepers, receipts)
                : ofWholePieces(pieces, cuts.points(), wanted, keepers);
        int workers = WorkersWanted.workersFor(term);
        TaskGroup group = Sizes.of(rows, term, workers, 0).mergingGroup().onAtMost(workers);
        for (int place : places) {
            CompletableFuture<List<Shard>> result = Objects.requireNonNull(merged.get(wanted.get(place)));
            if (!result.isDone()) {
                Pacer.Payment payment =
                        pacer.pay(job, Pacer.MERGE_COST * rows / (cuts.points().size() + 1));
                tasks.start(place, group, result).whenComplete((shards, failure) -> {
                    var unused = failure == null ? result.complete(shards) : result.completeExceptionally(failure);
                    if (failure == null) {
                        payment.taskEnded();
                    }
                });
            }
        }
        term.board().seal(group);
        job.awaitAll(recorded);
        hurryRecords();
    }

    /** The merged ordinals hold only for the pieces that the timeline accepted, which an earlier attempt may have made. */
    private long instantOfCuts(Segment recorded) {
        if (!contentOf(recorded).equals(contentOf(segment))) {
            throw ErrorCode.REFUSED.error("The merge begins again, with the pieces that were recorded");
        }
        return Objects.requireNonNull(recorded.cuts()).instant();
    }

    private static List<?> contentOf(Segment segment) {
        return segment.pieceRuns().stream()
                .map(piece -> List.of(LongBuffer.wrap(piece.fileIds()), piece.shards()))
                .toList();
    }

    /** Everything waits for the last range's record, so that does not wait for a commit to ride with. */
    private void hurryRecords() {
        var unused = term.sequencer().flush();
    }

    private RangeTasks ofWholePieces(List<Run> pieces, List<Cut> cuts, List<Integer> wanted, PieceHolders keepers) {
        List<RangeMerge> ranges = MergePlan.ranges(pieces, cuts);
        return (place, group, _) -> {
            RangeMerge range = ranges.get(wanted.get(place));
            return IndexTasks.merge(job, group, index, range, keepers.of(range), List.of());
        };
    }

    /** Clippings take a second or two, so they are not recorded, and a new sequencer has them made again. */
    private RangeTasks ofClippings(
            List<Run> pieces,
            List<Cut> cuts,
            List<Integer> wanted,
            PieceHolders keepers,
            @Nullable MergeReceipts receipts) {
        List<MergeSource> sources = MergePlan.sources(pieces);
        double bytes = sources.stream()
                .mapToLong(source -> source.address().directoryLength())
                .sum();
        double bytesPerTask = Math.min(MOST_DIRECTORY_BYTES_PER_TASK, bytes / LEAST_CLIPPING_TASKS);
        TaskGroup clipping = new TaskGroup(Lane.BUILD, true).onAtMost(WorkersWanted.workersFor(term));
        List<CompletableFuture<ClipPieces.Written>> running =
                Groups.packed(sources, source -> source.address().directoryLength() / bytesPerTask).stream()
                        .map(some -> job.run(
                                new ClipPieces(index.layout(), some, keepers.of(some), cuts, wanted, job.output()),
                                clipping))
                        .toList();
        term.board().seal(clipping);
        List<ClipPieces.Written> clipped = job.awaitAll(running);
        return (place, group, noLongerNeeded) -> {
            int range = wanted.get(place);
            List<ClipPieces.Part> parts =
                    clipped.stream().map(written -> written.part(place)).toList();
            CompletableFuture<Shards> task = job.run(
                    new MergeClippings(
                            index.layout(),
                            MergePlan.from(cuts, range),
                            MergePlan.to(cuts, range),
                            parts,
                            job.output(),
                            receipts == null ? null : receipts.locationOf(range),
                            EntryShape.of(index)),
                    group);
            noLongerNeeded.whenComplete((_, _) -> task.cancel(false));
            return task.thenApply(Shards::list);
        };
    }

    /** One shard is in order, and with no dropped file its ordinals are those of the merged run. */
    private static boolean needsNoMerge(List<Run> pieces) {
        return pieces.size() == 1
                && pieces.getFirst().shards().size() == 1
                && IndexTasks.coveredRows(pieces) == pieces.getFirst().rows();
    }
}
