package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexFiles.Purpose;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.PieceSorted;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one segment of a backfill into a run, going on from whatever the timeline has recorded. */
final class SegmentBackfill {

    /**
     * @param begun the run so far of a file that is sorted in steps
     * @param rowsLeft of this gap and all that follows it
     */
    private record Gap(long fromId, long toId, @Nullable Run begun, boolean manyFiles, long rowsLeft) {}

    private final Term term;
    private final Job job;
    private final IndexSpec index;
    private final Pacer pacer;
    private final SteppedSort steps;
    private long rowsLeftFromId = -1;
    private long rowsLeft;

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
            return term.scheduler().start(() -> merger(segment).resume());
        }
        long rows = retainedRows(segment.fromId(), segment.toId());
        List<CompletableFuture<Run>> sorting = queueSorting(segment, rows);
        return term.scheduler().start(() -> merger(cut(segment, rows, sorting)).run());
    }

    private List<CompletableFuture<Run>> queueSorting(Segment segment, long rows) {
        TaskGroup group = sizes(rows).sortingGroup();
        Map<Long, CompletableFuture<Run>> sorting = new TreeMap<>();
        // Small files are mostly recent uploads. Read all at once, they would swamp the stores that writers use.
        List<Gap> gaps = Groups.spread(unsorted(segment, rows), Gap::manyFiles);

        for (Gap gap : gaps) {
            job.check();
            sorting.put(gap.fromId(), job.vital(sortInTime(segment, rows, gap, group)));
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

        // The merge must read the pieces that the timeline accepted, which an earlier attempt may have made.
        TableState cut = term.record(
                        new SegmentCut(index.id(), segment.fromId(), sizes(rows).cuts(index.layout(), pieces, rows)))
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

    /** Calls come in the order of the files, and after a takeover there may be hundreds, so each goes on from the last. */
    private long rowsFrom(long fromId) {
        rowsLeft = rowsLeftFromId < 0
                ? retainedRows(fromId, term.state().index(index.id()).plan().fileIds())
                : rowsLeft - retainedRows(rowsLeftFromId, fromId);
        rowsLeftFromId = fromId;
        return rowsLeft;
    }

    private Sizes sizes(long segmentRows) {
        return Sizes.of(segmentRows, term.settings(), term.board().slots(), pacer.rowsPerSecond());
    }

    private List<Gap> unsorted(Segment segment, long segmentRows) {
        List<Gap> gaps = new ArrayList<>();
        long from = segment.fromId();
        for (Segment.Piece done : segment.pieces().values()) {
            divide(from, done.fromId(), segmentRows, gaps);
            if (done.partial()) {
                gaps.add(new Gap(done.fromId(), done.toId(), done.run(), false, rowsFrom(done.fromId())));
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
        long left = rowsFrom(fromId);
        Sizes sizes = sizes(segmentRows);
        int mostFiles = sizes.mostFiles(files.size());
        long start = fromId;
        for (int next = 0; start < toId; ) {
            List<DataFile> group = Groups.firstOfRows(
                    files.subList(next, files.size()), sizes.pieceRows(segmentRows, left), mostFiles);
            long mostRowsAtOnce = steps.mostRowsAtOnce(sizes.stepRows(segmentRows, left));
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
                    group.size() > mostFiles / 2,
                    left));
            left -= rows;
            start = end;
        }
    }

    private CompletableFuture<Run> sortInTime(Segment segment, long segmentRows, Gap gap, TaskGroup group) {
        if (gap.begun() instanceof Run begun) {
            return steps.finish(
                            segment.fromId(),
                            new Segment.Piece(gap.fromId(), gap.toId(), begun, true),
                            row -> sizes(segmentRows).stepRows(segmentRows, gap.rowsLeft() - row),
                            group)
                    .thenApply(run -> record(segment, new Segment.Piece(gap.fromId(), gap.toId(), run)));
        }
        long rows = retainedRows(gap.fromId(), gap.toId());
        Pacer.Payment payment = pacer.pay(job, rows);
        boolean whole = gap.fromId() == segment.fromId() && gap.toId() == segment.toId();
        return sort(gap, sizes(segmentRows).purpose(whole, rows), group).thenApply(piece -> {
            Run run = record(segment, piece);
            payment.taskEnded();
            return run;
        });
    }

    private Run record(Segment segment, Segment.Piece piece) {
        job.record(new PieceSorted(index.id(), segment.fromId(), piece));
        return piece.run();
    }

    /** A file that expires meanwhile may be deleted under the task. No instant needs it then, so it is left out. */
    private CompletableFuture<Segment.Piece> sort(Gap gap, Purpose purpose, TaskGroup group) {
        List<DataFile> files =
                term.state().retainedFiles(gap.fromId(), gap.toId()).toList();
        return IndexTasks.write(job, group, index, files, purpose)
                .thenApply(written -> new Segment.Piece(
                        gap.fromId(), gap.toId(), IndexTasks.runOf(files, written), false, written.keeper()))
                .exceptionallyCompose(failure -> {
                    boolean someExpired =
                            files.stream().anyMatch(file -> !term.state().retains(file.id()));
                    return failure.getCause() instanceof DamagedObjectException && someExpired
                            ? sort(gap, purpose, group)
                            : CompletableFuture.failedFuture(failure);
                });
    }

    private SegmentMerge merger(Segment segment) {
        return new SegmentMerge(term, job, index, pacer, segment);
    }
}
