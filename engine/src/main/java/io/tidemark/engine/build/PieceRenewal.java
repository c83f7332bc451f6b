package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.PieceReplaced;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.RangeMerged;
import io.tidemark.timeline.change.SegmentCut;
import io.tidemark.timeline.change.SegmentReset;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes a backfill's pieces again, at its rate limit. Each stays recorded until its successor is stored, and that counts the same rows, so the
 * build's progress never goes back. No other job of the build may be running.
 */
public final class PieceRenewal {
    /** A limit may be so low that the build is as good as paused, and that must not keep an erased value. */
    private static final Duration LONGEST_WAIT_OF_ERASURE = Duration.ofSeconds(10);

    private final Term term;
    private final Job job;
    private final IndexSpec index;
    private final Pacer pacer;
    private final long erasureDueNanos;

    public PieceRenewal(Term term, Job job, IndexSpec index) {
        this.term = term;
        this.job = job;
        this.index = index;
        this.pacer = new Pacer(term, index.id());
        this.erasureDueNanos = term.scheduler().nanoTime() + LONGEST_WAIT_OF_ERASURE.toNanos();
    }

    /** A file that expired while it was sorted in steps is alone in its piece. Behind others, a dropped file only counts rows. */
    public static boolean hasExpiredEntries(TableState state, Segment.Piece piece) {
        long[] files = piece.run().fileIds();
        return files.length == 1 && files[0] == Run.DROPPED
                ? !piece.run().shards().isEmpty()
                : Arrays.stream(files).anyMatch(file -> file != Run.DROPPED && !state.retains(file));
    }

    /** The merged ranges stay, unless the piece has lost a file and so numbers its rows differently. */
    void sortAgain(Segment segment, Segment.Piece piece) {
        Segment.Piece renewed = successor(piece, sorted(piece, rows -> pacer.pay(job, rows)));
        if (!piece.partial()
                && Arrays.equals(piece.run().fileIds(), renewed.run().fileIds())) {
            term.record(new PieceReplaced(index.id(), segment.fromId(), renewed));
        } else {
            restart(segment.plus(renewed));
        }
    }

    /** Afterwards the segment has no entry of an expired file, and takes up no unrecorded output of an earlier merge. */
    public void dropExpiredEntries(TableState state, Segment segment) {
        TaskGroup group = new TaskGroup(Lane.BUILD);
        Map<Long, CompletableFuture<Run>> filtering = new TreeMap<>();
        segment.pieces().values().stream()
                .filter(piece -> hasExpiredEntries(state, piece))
                .forEach(piece ->
                        filtering.put(piece.fromId(), filtered(piece.run().retaining(state::retains), group)));
        term.board().seal(group);
        Segment renewed = segment;
        for (Segment.Piece piece : segment.pieces().values()) {
            if (filtering.get(piece.fromId()) instanceof CompletableFuture<Run> run) {
                renewed = renewed.plus(successor(piece, awaitOrSort(run, piece)));
            }
        }
        if (!filtering.isEmpty()) {
            restart(renewed);
        } else if (segment.cuts() instanceof Segment.Cuts cuts) {
            restart(segment);
            long cut = term.record(new SegmentCut(index.id(), segment.fromId(), cuts.points()))
                    .instant();
            recordTogether(segment.ranges().entrySet().stream()
                    .map(range ->
                            new RangeMerged(index.id(), segment.fromId(), cut, range.getKey(), range.getValue())));
        }
    }

    private CompletableFuture<Run> filtered(Run run, TaskGroup group) {
        payForErasure(Pacer.MERGE_COST * run.rows());
        RangeMerge whole = MergePlan.ranges(List.of(run), List.of()).getFirst();
        return IndexTasks.merge(job, group, index, whole, List.of(), List.of())
                .thenApply(shards -> Run.merged(List.of(run), shards));
    }

    private Run awaitOrSort(CompletableFuture<Run> filtered, Segment.Piece piece) {
        try {
            return job.await(filtered);
        } catch (DamagedObjectException _) {
            return sorted(piece, this::payForErasure);
        }
    }

    private void payForErasure(double rows) {
        pacer.payBy(erasureDueNanos, job, rows);
    }

    private List<DataFile> filesOf(Segment.Piece piece) {
        return term.state().retainedFiles(piece.fromId(), piece.toId()).toList();
    }

    private Run sorted(Segment.Piece piece, DoubleConsumer pay) {
        List<DataFile> files = filesOf(piece);
        TaskGroup group = new TaskGroup(Lane.BUILD);
        if (files.size() != 1) {
            pay.accept(files.stream().mapToDouble(DataFile::rows).sum());
            // Some may have expired during that wait.
            return job.await(IndexTasks.index(job, group, index, filesOf(piece), IndexFiles.Purpose.PIECE));
        }
        DataFile file = files.getFirst();
        int rows = piece.partial() ? (int) piece.run().rows() : file.rows();
        long step = term.settings().taskRows();
        List<CompletableFuture<Shards>> steps = LongStream.iterate(0, from -> from < rows, from -> from + step)
                .mapToObj(from -> {
                    int to = (int) Math.min(rows, from + step);
                    pay.accept(to - (int) from);
                    return job.run(new IndexRows(index, file.source(), (int) from, to, job.output()), group);
                })
                .toList();
        return new Run(
                new long[] {file.id()},
                new int[] {rows},
                job.awaitAll(steps).stream()
                        .flatMap(done -> done.list().stream())
                        .toList());
    }

    /** The rows of expired files follow as a dropped file with no entries. */
    private static Segment.Piece successor(Segment.Piece piece, Run kept) {
        int expired = Math.toIntExact(piece.run().rows() - kept.rows());
        Run run = expired <= 0
                ? kept
                : new Run(
                        LongStream.concat(Arrays.stream(kept.fileIds()), LongStream.of(Run.DROPPED))
                                .toArray(),
                        IntStream.concat(Arrays.stream(kept.fileRows()), IntStream.of(expired))
                                .toArray(),
                        kept.shards());
        return new Segment.Piece(piece.fromId(), piece.toId(), run, piece.partial());
    }

    private void restart(Segment segment) {
        recordTogether(Stream.concat(
                Stream.of(new SegmentReset(index.id(), segment.fromId())),
                segment.pieces().values().stream().map(piece -> new PieceSorted(index.id(), segment.fromId(), piece))));
    }

    private void recordTogether(Stream<Change> changes) {
        term.sequencer().submitTogether(changes.toList(), Duration.ZERO).forEach(term.scheduler()::await);
    }
}
