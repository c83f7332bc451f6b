package io.tidemark.engine.build;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Quarantine;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.change.FilesCovered;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Covers the files that came without entries for one index. */
public final class DebtPayer {
    private static final int MOST_FILES_AT_ONCE = 1 << 17;

    private final Term term;
    private final IndexSpec index;
    private final TaskGroup quick = new TaskGroup(Lane.QUICK);
    private final TaskGroup large;
    // One unreadable file must not keep the others of its task in debt.
    private final Quarantine unreadable;

    public DebtPayer(Term term, IndexSpec index) {
        this(term, index, new TaskGroup(Lane.UPKEEP));
    }

    /** @param large takes the tasks that are not quick */
    DebtPayer(Term term, IndexSpec index, TaskGroup large) {
        this.large = large;
        this.term = term;
        this.index = index;
        this.unreadable = new Quarantine(term.node());
    }

    public void payInBackground() {
        unreadable.watch(
                () -> pay(patience(), file -> !unreadable.has(file.source().location())));
    }

    /** Covers all the debt of the job's snapshot. */
    void payAll(Job job) {
        pay(job, _ -> true);
    }

    /** A followed table has no commits for a record to hold up, and every one of its files is debt. */
    private Duration patience() {
        return term.state().following() == null || (io.tidemark.core.Trace.variant > 0 && term.state().indexes().get(index.id()) instanceof io.tidemark.timeline.state.Index now && now.building()) ? Term.PATIENCE : Duration.ZERO;
    }

    private void pay(Duration patience, Predicate<DataFile> wanted) {
        if (owed(term.state()).noneMatch(wanted)) {
            return;
        }
        try (Job job = Job.pinned(term, Pin.Kind.INDEX, patience)) {
            pay(job, wanted);
        }
    }

    private void pay(Job job, Predicate<DataFile> wanted) {
        owed(job.snapshot())
                .filter(wanted)
                .gather(Gatherers.windowFixed(Math.clamp(
                        job.snapshot().index(index.id()).coverage().debt().size(), 1, MOST_FILES_AT_ONCE)))
                .forEach(files -> pay(job, files));
    }

    private void pay(Job job, List<DataFile> files) {
        long taskRows = term.taskRows(files.stream().mapToLong(DataFile::rows).sum());
        job.awaitAll(Groups.ofRows(files, taskRows, IndexTasks.FILES_PER_TASK / 8).stream()
                .map(group -> IndexTasks.index(job, groupFor(group), index, group, IndexFiles.Purpose.LATER_FILES)
                        .thenCompose(run -> job.record(new FilesCovered(job.pin(), index.id(), run))))
                .toList());
    }

    private static boolean isQuick(Term term, long rows) {
        return rows <= 2 * term.settings().smallRunRows();
    }

    private TaskGroup groupFor(List<DataFile> files) {
        return isQuick(term, files.stream().mapToLong(DataFile::rows).sum()) ? quick : large;
    }

    private Stream<DataFile> owed(TableState state) {
        return state.index(index.id()).coverage().debt().stream().map(id -> Objects.requireNonNull(state.file(id)));
    }
}
