package io.tidemark.engine.job;

import io.tidemark.engine.dispatch.Lane;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.SettleFiles;
import io.tidemark.timeline.change.Settled;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;

/** Turns the tail's keys into deletion vectors. */
final class Settling {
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
            job.awaitAll(Groups.ofRows(files, 2 * term.settings().taskRows(), IndexTasks.FILES_PER_TASK).stream()
                    .map(group -> job.run(
                                    new SettleFiles(snapshot.schema(), commits, group, through, job.output()), tasks)
                            .thenCompose(vectors -> job.record(new VectorsGrown(job.pin(), vectors.byFile()))))
                    .toList());
            job.await(job.record(new Settled(job.pin(), through)));
        }
    }

    /** As far as the workers' memory for keys allows, but at least one commit. */
    private long reach(TableState snapshot) {
        long keys = 0;
        for (TailCommit commit : snapshot.tail().between(snapshot.tail().settledThrough(), snapshot.instant())) {
            if (keys > 0 && keys + commit.keyCount() > term.settings().settleKeys()) {
                return commit.instant() - 1;
            }
            keys += commit.keyCount();
        }
        return snapshot.instant();
    }
}
