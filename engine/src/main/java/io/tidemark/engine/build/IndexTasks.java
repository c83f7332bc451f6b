package io.tidemark.engine.build;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.change.ShardsDamaged;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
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
        List<ParquetSource> sources = files.stream().map(DataFile::source).toList();
        CompletableFuture<Shards> writing = files.isEmpty()
                ? CompletableFuture.completedFuture(new Shards(List.of()))
                : job.run(new IndexFiles(index, sources, purpose, job.output()), group);
        return writing.thenApply(written -> runOf(files, written));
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
            List<InlineBytes> enclosures) {
        return merge(
                job,
                group,
                new MergeRange(index.layout(), range, keepers, enclosures, job.output(), null, EntryShape.of(index)));
    }

    public static CompletableFuture<List<Shard>> merge(Job job, TaskGroup group, MergeRange task) {
        return task.range().inputs().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : job.run(task, group).thenApply(Shards::list);
    }

    public static long coveredRows(List<Run> runs) {
        return runs.stream().mapToLong(Run::coveredRowCount).sum();
    }

    /**
     * Has a small run that lies in the object discarded, and the shard of a large one repaired. Returns whether there is such a
     * run. It warns only once the record stands: a deposed sequencer also misses runs that its successor has rightly deleted.
     */
    public static boolean reportDamage(Term term, long indexId, String location) {
        Index index = term.state().indexes().get(indexId);
        List<StoredRun> harmed = index == null
                ? List.of()
                : index.coverage().runs().values().stream()
                        .filter(stored -> holds(stored.run(), location))
                        .toList();
        for (StoredRun stored : harmed) {
            if (!stored.damaged().contains(location)) {
                boolean large = stored.run().shards().size() > 1
                        && stored.run().rows() > term.settings().taskRows();
                term.record(
                        large
                                ? new ShardsDamaged(indexId, stored.id(), List.of(location))
                                : new RunDiscarded(indexId, stored.id()));
                LOG.warn("Cannot read {}, so its entries are being rebuilt from the data", location);
            }
        }
        return !harmed.isEmpty();
    }

    public static boolean holds(Run run, String location) {
        return run.shards().stream().anyMatch(shard -> shard.slice().location().equals(location));
    }
}
