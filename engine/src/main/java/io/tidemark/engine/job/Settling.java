package io.tidemark.engine.job;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.SettleFiles;
import io.tidemark.engine.upkeep.Suspects;
import io.tidemark.timeline.change.Settled;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Turns the tail's keys into deletion vectors. */
final class Settling {
    /** Every task of a round names all its commits, and reads from each. */
    private static final int MOST_COMMITS = 20_000;

    private final Term term;

    Settling(Term term) {
        this.term = term;
    }

    /** Settles the commits up to the present, in as many rounds as their keys need. */
    void catchUp(Effort effort) {
        long goal = term.state().instant();
        while (!term.state()
                .tail()
                .between(term.state().tail().settledThrough(), goal)
                .isEmpty()) {
            round(effort);
        }
    }

    private void round(Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, effort.patience())) {
            TableState snapshot = job.snapshot();
            long through = reach(snapshot);
            // A removed file is read only at instants before its removal.
            List<DataFile> files = snapshot.retainedFiles()
                    .filter(file -> !snapshot.tail()
                            .between(file.settledThrough(), Math.min(through, file.removedAt() - 1))
                            .isEmpty())
                    .toList();
            List<TailCommit> commits = List.copyOf(snapshot.tail().between(0, through));
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            Map<Long, int[]> suspects = new SuspectSearch(term, job, tasks, commits).narrow(files);
            job.awaitAll(divide(files, suspects).stream()
                    .map(group -> job.run(
                                    new SettleFiles(
                                            snapshot.schema(),
                                            commits,
                                            group,
                                            among(group, suspects),
                                            through,
                                            job.output()),
                                    tasks)
                            .thenCompose(vectors -> job.record(new VectorsGrown(job.pin(), vectors.byFile()))))
                    .toList());
            job.await(job.record(new Settled(job.pin(), through)));
        }
    }

    /** The files that need reading, in groups of about equal work. */
    private List<List<DataFile>> divide(List<DataFile> files, Map<Long, int[]> suspects) {
        ToLongFunction<DataFile> work = file -> suspects.get(file.id()) instanceof int[] few
                ? (long) few.length * Suspects.ROWS_PER_FETCH
                : file.rows();
        return Groups.packed(
                files.stream().filter(file -> work.applyAsLong(file) > 0).toList(),
                file -> Math.max(
                        work.applyAsLong(file) / (2.0 * term.settings().taskRows()), 1.0 / IndexTasks.FILES_PER_TASK));
    }

    private static Map<Long, int[]> among(List<DataFile> files, Map<Long, int[]> suspects) {
        return files.stream()
                .map(DataFile::id)
                .filter(suspects::containsKey)
                .collect(Collectors.toMap(id -> id, suspects::get, (first, second) -> first, TreeMap::new));
    }

    /** As far as the workers' memory for keys allows, but at least one commit. */
    private long reach(TableState snapshot) {
        long keys = 0;
        int commits = 0;
        for (TailCommit commit : snapshot.tail().between(snapshot.tail().settledThrough(), snapshot.instant())) {
            if (++commits > MOST_COMMITS
                    || (keys > 0 && keys + commit.keyCount() > term.settings().settleKeys())) {
                return commit.instant() - 1;
            }
            keys += commit.keyCount();
        }
        return snapshot.instant();
    }
}
