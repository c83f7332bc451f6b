package io.tidemark.engine.job;

import io.tidemark.engine.dispatch.Lane;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.DeleteObjects;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.stream.Stream;

/** First moves the horizon on the timeline, then deletes the objects that nothing names any more. */
final class Cleanup {
    private static final int FILES_PER_RECORD = 1000;
    private static final int OBJECTS_PER_TASK = 1000;

    private final Term term;
    private final IndexJobs indexes;

    Cleanup(Term term, IndexJobs indexes) {
        this.term = term;
        this.indexes = indexes;
    }

    void round(Retention retention, Effort effort) {
        expire(retention, effort);
        indexes.purgeRuns(effort);
        sweep(effort);
    }

    private void expire(Retention retention, Effort effort) {
        TableState state = term.state();
        long now = term.scheduler().nowMillis();
        long horizon = Math.max(
                state.horizon(),
                state.instantAt(now - retention.instantSeconds() * 1000).orElse(0));
        long voidBefore = state.ledger().voidableAt(now - retention.requestSeconds() * 1000);
        List<Long> dead = state.files().byId().values().stream()
                .filter(file -> file.removedAt() <= horizon)
                .map(DataFile::id)
                .toList();
        if (dead.isEmpty()
                && horizon == state.horizon()
                && voidBefore == state.ledger().voidBefore()) {
            return;
        }
        for (List<Long> files : dead.isEmpty() ? List.of(dead) : Groups.ofSize(dead, FILES_PER_RECORD)) {
            term.scheduler()
                    .await(term.sequencer()
                            .submit(new Cleaned(horizon, voidBefore, files, List.of()), effort.patience()));
        }
    }

    private void sweep(Effort effort) {
        TableState state = term.confirmedState();
        Garbage garbage = new Garbage(state);
        List<String> trash = List.copyOf(state.files().trash());
        Stream<String> listed = Stream.of(
                        state.paths().uploads(),
                        state.paths().work(),
                        state.paths().iceberg())
                .flatMap(folder -> term.node().store().list(folder, Integer.MAX_VALUE).stream())
                .map(ObjectInfo::location);
        List<String> doomed =
                Stream.concat(listed.filter(garbage::includes), trash.stream()).toList();
        if (doomed.isEmpty()) {
            return;
        }
        // A job that began earlier works on an earlier state, which may still name these objects.
        term.awaitCondition(
                () -> term.state().pins().headMap(state.instant(), true).isEmpty());
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            job.awaitAll(Groups.ofSize(doomed, OBJECTS_PER_TASK).stream()
                    .map(group -> job.run(new DeleteObjects(group), tasks))
                    .toList());
            for (List<String> deleted : Groups.ofSize(trash, FILES_PER_RECORD)) {
                job.await(job.record(new Cleaned(0, 0, List.of(), deleted)));
            }
        }
    }
}
