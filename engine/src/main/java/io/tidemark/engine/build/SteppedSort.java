package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Sorts one file in steps, which run side by side, and records each. Without it, a table of a few large files would leave
 * slots idle, and a throttled build would stand still for a whole file's time, and again after a failover.
 */
record SteppedSort(Term term, Job job, IndexSpec index, Pacer pacer) {
    /** Each step reads its row groups from their start, so a throttled build takes few. */
    private static final int MOST_THROTTLED_STEPS = 20;

    /** Each step's record repeats those before it. */
    private static final int MOST_STEPS_PER_FILE = 64;

    /** Larger files are worth sorting in steps. */
    long mostRowsAtOnce(long wantedStepRows) {
        return 2 * stepRows(wantedStepRows);
    }

    /**
     * Goes on from a partial piece, and returns the whole one's run, which the caller records.
     *
     * @param wantedStepRows for a step that starts at a row of the file, unless the build is throttled
     */
    CompletableFuture<Run> finish(
            long segment, Segment.Piece begun, LongUnaryOperator wantedStepRows, TaskGroup group) {
        DataFile file = term.state()
                .retainedFiles(begun.fromId(), begun.toId())
                .findFirst()
                .orElse(null);
        CompletableFuture<Run> sorted =
                CompletableFuture.completedFuture(begun.run().retaining(term.state()::retains));
        for (int from = (int) begun.run().rows(); file != null && from < file.rows(); ) {
            long most = stepRows(Math.max(wantedStepRows.applyAsLong(from), file.rows() / MOST_STEPS_PER_FILE));
            // Equal steps, so that the last is not tiny.
            int rest = file.rows() - from;
            int to = from + (int) Math.ceilDiv(rest, Math.ceilDiv(rest, most));
            Pacer.Payment payment = pacer.pay(job, term.state().retains(file.id()) ? to - from : 0);
            sorted = job.vital(sorted.thenCombine(sort(file, from, to, group), (before, more) -> {
                List<Shard> shards =
                        Stream.concat(before.shards().stream(), more.stream()).toList();
                Run run = new Run(new long[] {file.id()}, new int[] {to}, shards).retaining(term.state()::retains);
                if (to < file.rows()) {
                    job.record(new PieceSorted(
                            index.id(), segment, new Segment.Piece(begun.fromId(), begun.toId(), run, true)));
                    payment.taskEnded();
                }
                return run;
            }));
            from = to;
        }
        return sorted;
    }

    private long stepRows(long wanted) {
        long rate = pacer.rowsPerSecond();
        return rate == 0
                ? wanted
                : Math.min(
                        Run.MAX_SORTED_ROWS,
                        Math.max(
                                Math.ceilDiv(rate, 2),
                                term.state().index(index.id()).rowsTotal() / MOST_THROTTLED_STEPS));
    }

    /** A file that has expired may be gone, and is dropped from its run. */
    private CompletableFuture<List<Shard>> sort(DataFile file, int from, int to, TaskGroup group) {
        return job.run(new IndexRows(index, file.source(), from, to, job.output()), group)
                .thenApply(Shards::list)
                .exceptionallyCompose(failure -> failure.getCause() instanceof DamagedObjectException
                                && !term.state().retains(file.id())
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }
}
