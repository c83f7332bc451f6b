package io.tidemark.engine.index;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.ErasedRows;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunPatch;
import io.tidemark.format.run.Shard;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.change.RunRepaired;
import io.tidemark.timeline.change.ShardsDamaged;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the damaged shards of an index's large runs anew, in one pass over the indexed columns of each run's files. */
final class RunRepair {
    private static final Logger LOG = LoggerFactory.getLogger(RunRepair.class);
    /** The merge of a gap reads from each. */
    private static final int MOST_TASKS = 512;

    private static final int PARALLEL_LOOKS = 16;
    private static final Duration PAUSE_AFTER_UNREADABLE_FILE = Duration.ofSeconds(10);

    private record Placed(DataFile file, long start) {
        ParquetSource source() {
            return file.source();
        }
    }

    private final Term term;
    private final long indexId;
    /** A data file that ended the last attempt is tried alone first, so that it does not cost a pass each time. */
    private String unreadable = "";

    RunRepair(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
    }

    static Optional<StoredRun> firstDamaged(Index index) {
        return index.coverage().runs().values().stream()
                .filter(stored -> !stored.damaged().isEmpty())
                .findFirst();
    }

    void repairNext() {
        if (term.board().slots() == 0) {
            return;
        }
        try (Job job = Job.pinnedForIndex(term, indexId, Duration.ZERO)) {
            Index index = job.snapshot().index(indexId);
            firstDamaged(index).ifPresent(stored -> repair(job, index.spec(), stored));
        } catch (DamagedObjectException damage) {
            if (!IndexTasks.reportDamage(term, indexId, damage.location())) {
                unreadable = damage.location();
                term.lifetime().pause(PAUSE_AFTER_UNREADABLE_FILE);
                throw damage;
            }
        }
    }

    private void repair(Job job, IndexSpec index, StoredRun stored) {
        List<String> missing = missingShards(stored.run());
        job.await(job.record(new ShardsDamaged(indexId, stored.id(), missing)));
        RunPatch patch = new RunPatch(
                stored.run(),
                Stream.concat(stored.damaged().stream(), missing.stream()).toList());
        List<List<Shard>> clipped = merge(job, index, patch.clips());
        List<Placed> files = retainedFiles(job.snapshot(), stored.run(), patch.fileStarts());
        write(
                job,
                index,
                patch,
                files.stream()
                        .filter(file -> file.source().location().equals(unreadable))
                        .toList());
        List<List<Shard>> filled = merge(job, index, patch.fills(write(job, index, patch, files)));
        List<Shard> shards = patch.shards(clipped, filled);
        // No entry is left once all of the run's files have expired.
        job.await(job.record(
                shards.isEmpty()
                        ? new RunDiscarded(indexId, stored.id())
                        : new RunRepaired(job.pin(), indexId, stored.id(), shards)));
        LOG.info(
                "Repaired {} key ranges of an index of table {}",
                patch.gaps().size(),
                job.snapshot().name());
    }

    /** A store that lost one shard may have lost many, and one pass repairs them all. */
    private List<String> missingShards(Run run) {
        return term
                .scheduler()
                .map(
                        run.shards(),
                        PARALLEL_LOOKS,
                        shard -> Optional.of(shard.slice().location())
                                .filter(location -> term.node().store().health().standingOf(location) == Standing.AWAY
                                        || term.node().store().stat(location).isEmpty()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static List<Placed> retainedFiles(TableState state, Run run, long[] starts) {
        List<Placed> files = new ArrayList<>();
        for (int i = 0; i < starts.length; i++) {
            if (state.file(run.fileIds()[i]) instanceof DataFile file && state.retains(file.id())) {
                files.add(new Placed(file, starts[i]));
            }
        }
        return files;
    }

    private List<Shard> write(Job job, IndexSpec index, RunPatch patch, List<Placed> files) {
        long rows = files.stream().mapToLong(file -> file.source().rows()).sum();
        double taskRows = Math.max(term.taskRows(rows), rows / MOST_TASKS);
        double taskFiles = Math.max(IndexTasks.FILES_PER_TASK, files.size() / MOST_TASKS);
        // Lookups and settling may be waiting, so these go ahead of long merges.
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP, true);
        return job
                .awaitAll(
                        Groups.packed(files, file -> Math.max(file.source().rows() / taskRows, 1 / taskFiles)).stream()
                                .map(group -> taskFor(job, index, patch, group))
                                .map(task -> job.run(task, tasks))
                                .toList())
                .stream()
                .flatMap(written -> written.list().stream())
                .toList();
    }

    private static IndexGaps taskFor(Job job, IndexSpec index, RunPatch patch, List<Placed> group) {
        Map<Long, Long> starts =
                group.stream().collect(Collectors.toMap(placed -> placed.file().id(), Placed::start));
        return new IndexGaps(
                index,
                patch.gaps(),
                group.stream().map(Placed::source).toList(),
                group.stream().mapToLong(Placed::start).toArray(),
                job.output(),
                ErasedRows.of(
                        job.snapshot().index(index.id()).coverage(),
                        group.stream().map(Placed::file).toList(),
                        file -> Objects.requireNonNull(starts.get(file.id()))));
    }

    private static List<List<Shard>> merge(Job job, IndexSpec index, List<RangeMerge> ranges) {
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP, true);
        return job.awaitAll(ranges.stream()
                .map(range -> IndexTasks.merge(job, tasks, index, range, List.of(), List.of()))
                .toList());
    }
}
