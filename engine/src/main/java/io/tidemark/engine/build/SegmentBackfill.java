package io.tidemark.engine.build;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.SegmentCut;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns one segment of a backfill into a run, going on from whatever the timeline has recorded. */
final class SegmentBackfill {

    /**
     * @param begun the run so far of a file that is sorted in steps
     * @param rowsLeft of this gap and all that is queued after it
     */
    private record Gap(long fromId, long toId, @Nullable Run begun, boolean manyFiles, long rows, long rowsLeft) {}

    /** Neighbouring files share a folder, and S3 limits the requests for each. So the running tasks are spread over all files. */
    private static final int SLOTS_PER_FRONT = 2;

    /** Only tasks that have not begun can be shared, so a lone build's first ones are small, in case another is about to be asked for. */
    private static final int FIRST_PIECES_PER_PIECE = 4;

    private static final int ROUNDS_OF_FIRST_PIECES = 2;

    private final Term term;
    private final Job job;
    private final IndexSpec index;
    private final Pacer pacer;
    private final SteppedSort steps;
    private final Passes passes;
    private final PackedFooters footers;

    SegmentBackfill(Term term, Job job, IndexSpec index, Pacer pacer, Passes passes, PackedFooters footers) {
        this.footers = footers;
        this.passes = passes;
        this.term = term;
        this.job = job;
        this.index = index;
        this.pacer = pacer;
        this.steps = new SteppedSort(term, job, index, pacer);
    }

    /**
     * Returns when all the sorting is queued. The future completes once the segment's last record is submitted.
     *
     * @param offered is run once other builds can share that sorting
     */
    CompletableFuture<?> start(Segment segment, Runnable offered) {
        if (segment.cuts() != null) {
            return term.scheduler()
                    .start(() -> new SegmentMerge(
                                    term, job, index, pacer, segment, CompletableFuture.completedFuture(segment))
                            .resume());
        }
        FileRows files = new FileRows();
        term.state().retainedFiles(segment.fromId(), segment.toId()).forEach(file -> {
            files.add(file);
            footers.place(file);
        });
        long rows = files.total();
        TaskGroup group = sizes(rows).sortingGroup().onAtMost(WorkersWanted.workersFor(term));
        Map<Long, Supplier<CompletableFuture<Segment.Piece>>> sorts = passes.inTurn(() -> offer(segment, files, group));
        offered.run();
        passes.awaitExpected();
        Map<Long, CompletableFuture<Segment.Piece>> sorting = new TreeMap<>();
        sorts.forEach((fromId, sort) -> {
            job.check();
            sorting.put(fromId, job.vital(sort.get()));
        });
        term.board().seal(group);
        return term.scheduler().start(() -> cutAndMerge(segment, rows, job.awaitAll(List.copyOf(sorting.values()))));
    }

    /** By first file id, what queues each gap's sorting, in the order for that. */
    private Map<Long, Supplier<CompletableFuture<Segment.Piece>>> offer(
            Segment segment, FileRows files, TaskGroup group) {
        long rows = files.total();
        List<Gap> gaps = unsorted(segment, files);
        gaps.sort(Comparator.comparingLong(Gap::rowsLeft).reversed());
        Map<Long, Supplier<CompletableFuture<Segment.Piece>>> sorts = new LinkedHashMap<>();
        // Small files are mostly recent uploads. Read all at once, they would swamp the stores that writers use.
        for (Gap gap : Groups.spread(gaps, Gap::manyFiles)) {
            if (gap.begun() instanceof Run begun) {
                sorts.put(gap.fromId(), () -> sortInSteps(segment, rows, gap, begun, group));
            } else {
                boolean whole = gap.fromId() == segment.fromId() && gap.toId() == segment.toId();
                Passes.Offer offer = passes.offer(
                        job,
                        index,
                        sizes(rows).purpose(whole, gap.rows()),
                        new Passes.Stretch(gap.fromId(), gap.toId()),
                        footers.of(gap.fromId(), gap.toId()));
                sorts.put(gap.fromId(), () -> sortInTime(segment, gap, offer, group));
            }
        }
        return sorts;
    }

    private void cutAndMerge(Segment begun, long rows, List<Segment.Piece> newPieces) {
        Segment sorted = begun;
        for (Segment.Piece piece : newPieces) {
            sorted = sorted.plus(piece);
        }
        List<Cut> cuts = sizes(rows).cuts(index.layout(), sorted.pieceRuns(), rows);
        CompletableFuture<Segment> accepted = job.record(new SegmentCut(index.id(), begun.fromId(), cuts))
                .thenApply(cut -> Objects.requireNonNull(
                        cut.state().index(index.id()).backfill().segments().get(begun.fromId())));
        var unused = term.sequencer().flush();
        new SegmentMerge(term, job, index, pacer, sorted.cutAt(new Segment.Cuts(0, cuts)), accepted).run();
    }

    private long retainedRows(long fromId, long toId) {
        return term.state()
                .retainedFiles(fromId, toId)
                .mapToLong(DataFile::rows)
                .sum();
    }

    private Sizes sizes(long segmentRows) {
        return Sizes.of(segmentRows, term, WorkersWanted.workersFor(term), pacer.rowsPerSecond());
    }

    private List<Gap> unsorted(Segment segment, FileRows files) {
        Division division = new Division(segment, files);
        long from = segment.fromId();
        for (Segment.Piece done : segment.pieces().values()) {
            division.add(from, done.fromId());
            if (done.partial()) {
                division.gaps.add(
                        new Gap(done.fromId(), done.toId(), done.run(), false, 0, division.queuedFrom(done.fromId())));
            }
            from = done.toId();
        }
        division.add(from, segment.toId());
        return division.gaps;
    }

    /** Cuts unsorted files into gaps of one task each. */
    private final class Division {
        final List<Gap> gaps = new ArrayList<>();
        private final NavigableMap<Long, Long> offered = passes.offeredAt(pacer.rowsPerSecond());
        private final FileRows files;
        private final long segmentRows;
        private final Sizes sizes;
        private final long allRows;
        private final int fronts;
        private final long firstPieceRows;
        private final long rowsInFirstPieces;

        Division(Segment segment, FileRows files) {
            this.files = files;
            this.segmentRows = files.total();
            this.sizes = sizes(segmentRows);
            this.allRows = segmentRows
                    + retainedRows(
                            segment.toId(),
                            term.state().index(index.id()).plan().fileIds());
            int slots = term.board().slotsOf(WorkersWanted.workersFor(term));
            long pieceRows = sizes.pieceRows(segmentRows, allRows);
            boolean requestsBind = !term.node().store().distance().near() && pacer.rowsPerSecond() == 0;
            this.fronts = requestsBind ? Math.max(1, slots / SLOTS_PER_FRONT) : 1;
            boolean mayGetCompany =
                    requestsBind && segment.fromId() == 0 && segment.pieces().isEmpty() && !passes.hasCompany();
            this.firstPieceRows = Math.ceilDiv(pieceRows, FIRST_PIECES_PER_PIECE);
            this.rowsInFirstPieces = mayGetCompany ? firstPieceRows * slots * ROUNDS_OF_FIRST_PIECES : 0;
        }

        /** The segment is sorted from several fronts at once. Returns the rows that are left in all when a front reaches this file. */
        long queuedFrom(long id) {
            return allRows
                    - (segmentRows - files.rowsFrom(id)) % Math.max(1, Math.ceilDiv(segmentRows, fronts)) * fronts;
        }

        void add(long fromId, long toId) {
            long from = fromId;
            for (Map.Entry<Long, Long> stretch : offered.subMap(fromId, toId).entrySet()) {
                if (stretch.getKey() >= from && stretch.getValue() <= toId) {
                    divide(from, stretch.getKey());
                    from = stretch.getValue();
                    add(stretch.getKey(), from, false);
                }
            }
            divide(from, toId);
        }

        private void divide(long fromId, long toId) {
            int mostFiles = sizes.mostFiles(files.between(fromId, toId).size());
            for (long start = fromId; start < toId; ) {
                List<FileRows.File> left = files.between(start, toId);
                long queued = queuedFrom(start);
                long pieceRows =
                        allRows - queued < rowsInFirstPieces ? firstPieceRows : sizes.pieceRows(segmentRows, queued);
                List<FileRows.File> group = Groups.firstOfRows(left, FileRows.File::rows, pieceRows, mostFiles);
                long mostRowsAtOnce = steps.mostRowsAtOnce(sizes.stepRows(segmentRows, queued));
                // A file that is sorted in steps has a piece to itself.
                boolean stepped = !group.isEmpty() && group.getFirst().rows() > mostRowsAtOnce;
                int count = stepped
                        ? 1
                        : (int) group.stream()
                                .takeWhile(file -> file.rows() <= mostRowsAtOnce)
                                .count();
                long end = count == left.size() ? toId : left.get(count).id();
                add(start, end, stepped);
                start = end;
            }
        }

        private void add(long fromId, long toId, boolean stepped) {
            gaps.add(new Gap(
                    fromId,
                    toId,
                    stepped ? new Run(new long[0], new int[0], List.of()) : null,
                    files.between(fromId, toId).size() > IndexTasks.FILES_PER_TASK / 2,
                    files.rowsFrom(fromId) - files.rowsFrom(toId),
                    queuedFrom(fromId)));
        }
    }

    private CompletableFuture<Segment.Piece> sortInSteps(
            Segment segment, long segmentRows, Gap gap, Run begun, TaskGroup group) {
        return steps.finish(
                        segment.fromId(),
                        new Segment.Piece(gap.fromId(), gap.toId(), begun, true),
                        row -> sizes(segmentRows).stepRows(segmentRows, gap.rowsLeft() - row),
                        group)
                .thenApply(run -> record(segment, new Segment.Piece(gap.fromId(), gap.toId(), run)));
    }

    private CompletableFuture<Segment.Piece> sortInTime(Segment segment, Gap gap, Passes.Offer offer, TaskGroup group) {
        Pacer.Payment payment = pacer.pay(job, retainedRows(gap.fromId(), gap.toId()));
        Function<TableState, List<DataFile>> files =
                state -> state.retainedFiles(gap.fromId(), gap.toId()).toList();
        return offer.sort(files, group).thenApply(piece -> {
            record(segment, piece);
            payment.taskEnded();
            return piece;
        });
    }

    private Segment.Piece record(Segment segment, Segment.Piece piece) {
        job.record(new PieceSorted(index.id(), segment.fromId(), piece));
        return piece;
    }
}
