package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two kinds of index task, for backfill, debt and merging alike. */
public final class IndexTasks {
    private static final Logger LOG = LoggerFactory.getLogger(IndexTasks.class);
    public static final int FILES_PER_TASK = 256;

    private IndexTasks() {}

    static CompletableFuture<Run> index(
            Job job, TaskGroup group, IndexSpec index, List<DataFile> files, IndexFiles.Purpose purpose) {
        return write(job, group, index, files, purpose).thenApply(written -> runOf(files, written));
    }

    static CompletableFuture<Shards> write(
            Job job, TaskGroup group, IndexSpec index, List<DataFile> files, IndexFiles.Purpose purpose) {
        return files.isEmpty()
                ? CompletableFuture.completedFuture(new Shards(List.of()))
                : job.run(
                        new IndexFiles(
                                index, files.stream().map(DataFile::source).toList(), purpose, job.output()),
                        group);
    }

    static Run runOf(List<DataFile> files, Shards written) {
        return new Run(
                files.stream().mapToLong(DataFile::id).toArray(),
                files.stream().mapToInt(DataFile::rows).toArray(),
                written.list());
    }

    public static CompletableFuture<List<Shard>> merge(
            Job job,
            TaskGroup group,
            IndexSpec index,
            RangeMerge range,
            List<String> keepers,
            List<Enclosure> enclosures) {
        return range.inputs().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : job.run(new MergeRange(index.layout(), range, keepers, enclosures, job.output()), group)
                        .thenApply(Shards::list);
    }

    public static long coveredRows(List<Run> runs) {
        return runs.stream().mapToLong(Run::coveredRowCount).sum();
    }

    /** Warns only once the record stands: a deposed sequencer also misses runs that its successor has rightly deleted. */
    public static void discard(Term term, long index, long run, DamagedObjectException damage) {
        term.record(new RunDiscarded(index, run));
        LOG.warn("Rebuilding a run from the data. {}", damage.getMessage());
    }

    public static boolean holds(Run run, String location) {
        return run.shards().stream().anyMatch(shard -> shard.slice().location().equals(location));
    }
}
