package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexFiles.Purpose;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.RangeMerged;
import io.tidemark.timeline.change.SegmentCut;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one segment of a backfill into a run, going on from whatever the timeline has recorded. */
final class SegmentBackfill {

    /** Merging reads a few bytes a row and no data file, so the rate limit charges it less. */
    private static final double MERGE_COST = 0.05;

    /** {@code begun} is the run so far of a file that is sorted in steps. */
    private record Gap(long fromId, long toId, @Nullable Run begun, boolean manyFiles) {}

    private final Term term;
    private final Job job;
    private final IndexSpec index;
    private final Pacer pacer;
    private final SteppedSort steps;
    private final PieceKeepers keepers = new PieceKeepers();

    SegmentBackfill(Term term, Job job, IndexSpec index, Pacer pacer) {
        this.term = term;
        this.job = job;
        this.index = index;
        this.pacer = pacer;
        this.steps = new SteppedSort(term, job, index, pacer);
    }

    /** Returns when all the sorting is queued. The future completes once the segment's last record is submitted. */
    CompletableFuture<?> start(Segment segment) {
        if (segment.cuts() != null) {
            return term.scheduler().start(() -> merge(segment));
        }
        long rows = retainedRows(segment.fromId(), segment.toId());
        List<CompletableFuture<Run>> sorting = queueSorting(segment, rows);
        return term.scheduler().start(() -> merge(cut(segment, rows, sorting)));
    }

    private List<CompletableFuture<Run>> queueSorting(Segment segment, long rows) {
        TaskGroup group = new TaskGroup(Lane.BUILD);
        Map<Long, CompletableFuture<Run>> sorting = new TreeMap<>();
        // Small files are mostly recent uploads. Read all at once, they would swamp the stores that writers use.
        for (Gap gap : Groups.spread(unsorted(segment, rows), Gap::manyFiles)) {
            sorting.put(gap.fromId(), job.vital(sortInTime(segment, gap, group).thenApply(run -> {
                job.record(new PieceSorted(
                        index.id(), segment.fromId(), new Segment.Piece(gap.fromId(), gap.toId(), run)));
                return run;
            })));
        }
        term.board().seal(group);
        return List.copyOf(sorting.values());
    }

    private Segment cut(Segment segment, long rows, List<CompletableFuture<Run>> sorting) {
        List<Run> pieces = Stream.concat(
                        segment.pieces().values().stream()
                                .filter(piece -> !piece.partial())
                                .map(Segment.Piece::run),
                        job.awaitAll(sorting).stream())
                .toList();
        int ranges = sizes().ranges(rows, pieces.size());
        // The merge must read the pieces that the timeline accepted, which an earlier attempt may have made.
        TableState cut = term.record(
                        new SegmentCut(index.id(), segment.fromId(), MergePlan.cuts(index.layout(), pieces, ranges)))
                .state();
        return Objects.requireNonNull(
                cut.index(index.id()).backfill().segments().get(segment.fromId()));
    }

    private long retainedRows(long fromId, long toId) {
        return term.state()
                .retainedFiles(fromId, toId)
                .mapToLong(DataFile::rows)
                .sum();
    }

    private BackfillSizes sizes() {
        return new BackfillSizes(term.settings().taskRows(), term.board().slots(), pacer.rowsPerSecond());
    }

    private List<Gap> unsorted(Segment segment, long segmentRows) {
        List<Gap> gaps = new ArrayList<>();
        long from = segment.fromId();
        for (Segment.Piece done : segment.pieces().values()) {
            divide(from, done.fromId(), segmentRows, gaps);
            if (done.partial()) {
                gaps.add(new Gap(done.fromId(), done.toId(), done.run(), false));
            }
            from = done.toId();
        }
        divide(from, segment.toId(), segmentRows, gaps);
        return gaps;
    }

    private void divide(long fromId, long toId, long segmentRows, List<Gap> gaps) {
        if (fromId == toId) {
            return;
        }
        TableState state = term.state();
        List<DataFile> files = state.retainedFiles(fromId, toId).toList();
        long rowsLeft = retainedRows(fromId, state.index(index.id()).plan().fileIds());
        BackfillSizes sizes = sizes();
        int mostFiles = Math.max(IndexTasks.FILES_PER_TASK, files.size() / BackfillSizes.MAX_FAN);
        long mostRowsAtOnce = steps.mostRowsAtOnce();
        long start = fromId;
        for (int next = 0; start < toId; ) {
            List<DataFile> group = Groups.firstOfRows(
                    files.subList(next, files.size()), sizes.pieceRows(segmentRows, rowsLeft), mostFiles);
            // A file that is sorted in steps has a piece to itself.
            boolean stepped = !group.isEmpty() && group.getFirst().rows() > mostRowsAtOnce;
            group = stepped
                    ? group.subList(0, 1)
                    : group.stream()
                            .takeWhile(file -> file.rows() <= mostRowsAtOnce)
                            .toList();
            next += group.size();
            long end = next == files.size() ? toId : files.get(next).id();
            long rows = group.stream().mapToLong(DataFile::rows).sum();
            gaps.add(new Gap(
                    start,
                    end,
                    stepped ? new Run(new long[0], new int[0], List.of()) : null,
                    group.size() > mostFiles / 2));
            rowsLeft -= rows;
            start = end;
        }
    }

    private CompletableFuture<Run> sortInTime(Segment segment, Gap gap, TaskGroup group) {
        if (gap.begun() instanceof Run begun) {
            return steps.finish(segment.fromId(), new Segment.Piece(gap.fromId(), gap.toId(), begun, true), group);
        }
        long rows = retainedRows(gap.fromId(), gap.toId());
        pacer.pay(job, rows);
        boolean whole = gap.fromId() == segment.fromId() && gap.toId() == segment.toId();
        return sort(gap, whole && sizes().isSmall(rows) ? Purpose.SEGMENT : Purpose.PIECE, group);
    }

    /** A file that expires meanwhile may be deleted under the task. No instant needs it then, so it is left out. */
    private CompletableFuture<Run> sort(Gap gap, Purpose purpose, TaskGroup group) {
        List<DataFile> files =
                term.state().retainedFiles(gap.fromId(), gap.toId()).toList();
        return IndexTasks.index(job, group, index, files, purpose, keepers::note)
                .exceptionallyCompose(failure -> {
                    boolean someExpired =
                            files.stream().anyMatch(file -> !term.state().retains(file.id()));
                    return failure.getCause() instanceof DamagedObjectException && someExpired
                            ? sort(gap, purpose, group)
                            : CompletableFuture.failedFuture(failure);
                });
    }

    private void merge(Segment segment) {
        Segment.Cuts cuts = Objects.requireNonNull(segment.cuts());
        if (cuts.points().isEmpty() && needsNoMerge(segment.pieceRuns())) {
            job.record(new RangeMerged(
                    index.id(),
                    segment.fromId(),
                    cuts.instant(),
                    0,
                    segment.pieceRuns().getFirst().shards()));
            return;
        }
        List<RangeMerge> ranges = MergePlan.ranges(segment.pieceRuns(), cuts.points());
        double costOfRange = MERGE_COST * IndexTasks.coveredRows(segment.pieceRuns()) / ranges.size();
        TaskGroup group = new TaskGroup(Lane.BUILD);
        keepers.retainAll(term.board().workerUrls());
        List<CompletableFuture<Void>> merging = new ArrayList<>();
        for (int number : IntStream.range(0, ranges.size())
                .filter(i -> !segment.ranges().containsKey(i))
                .toArray()) {
            pacer.pay(job, costOfRange);
            RangeMerge range = ranges.get(number);
            merging.add(job.vital(IndexTasks.merge(job, group, index, range, keepers.of(range), List.of())
                    .thenAccept(shards -> job.record(
                            new RangeMerged(index.id(), segment.fromId(), cuts.instant(), number, shards)))));
        }
        term.board().seal(group);
        job.awaitAll(merging);
    }

    /** One shard is in order, and with no dropped file its ordinals are those of the merged run. */
    private static boolean needsNoMerge(List<Run> pieces) {
        return pieces.size() == 1
                && pieces.getFirst().shards().size() == 1
                && IndexTasks.coveredRows(pieces) == pieces.getFirst().rows();
    }
}
