package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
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
import java.util.stream.Stream;

/**
 * Sorts one file in steps, and records each. Without it, a throttled build of a table with few files would stand still
 * for a whole file's time, and begin that wait again after a failover.
 */
record SteppedSort(Term term, Job job, IndexSpec index, Pacer pacer) {
    /** Each step decodes its row groups from their start, so a build takes few. */
    private static final int MOST_STEPS = 20;

    /** Larger files are worth sorting in steps. */
    long mostRowsAtOnce() {
        return 2 * stepRows();
    }

    /** Goes on from a partial piece, and returns the whole one's run, which the caller records. */
    CompletableFuture<Run> finish(long segment, Segment.Piece begun, TaskGroup group) {
        DataFile file = term.state()
                .retainedFiles(begun.fromId(), begun.toId())
                .findFirst()
                .orElse(null);
        CompletableFuture<Run> sorted =
                CompletableFuture.completedFuture(begun.run().retaining(term.state()::retains));
        for (int from = (int) begun.run().rows(); file != null && from < file.rows(); ) {
            int to = (int) Math.min(file.rows(), from + stepRows());
            pacer.pay(job, term.state().retains(file.id()) ? to - from : 0);
            sorted = job.vital(sorted.thenCombine(sort(file, from, to, group), (before, more) -> {
                List<Shard> shards =
                        Stream.concat(before.shards().stream(), more.stream()).toList();
                Run run = new Run(new long[] {file.id()}, new int[] {to}, shards).retaining(term.state()::retains);
                if (to < file.rows()) {
                    job.record(new PieceSorted(
                            index.id(), segment, new Segment.Piece(begun.fromId(), begun.toId(), run, true)));
                }
                return run;
            }));
            from = to;
        }
        return sorted;
    }

    private long stepRows() {
        long rate = pacer.rowsPerSecond();
        return rate == 0
                ? Run.MAX_SORTED_ROWS
                : Math.min(
                        Run.MAX_SORTED_ROWS,
                        Math.max(
                                Math.ceilDiv(rate, 2),
                                term.state().index(index.id()).rowsTotal() / MOST_STEPS));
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
