package io.tidemark.engine.folding;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.compaction.CompactionPlan;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the delete log short. Its newest runs are merged as they come. A review merges further, drops what is no longer
 * needed, and has the files with many deletes folded, so that a vector is written anew only for a good deal of news.
 */
public final class Folding {
    private static final int RUNS_PER_MERGE = 4;
    private static final int EARLY_REVIEWS_PER_USUAL_ONE = 8;
    private static final int GROWTH_OF_NEW_RUNS = 2;
    private static final int GROWTH_OF_REVIEWED_RUNS = 4;

    /** Erasure goes by vectors, so every delete is folded early in its period. */
    private static final int FOLDS_PER_ERASURE = 4;

    /** So few deletes cost little to fold, and a quiet table then has no log. */
    private static final int SHARE_OF_TASK_ROWS_ALWAYS_FOLDED = 1024;

    private final Term term;
    private final UnreadableFiles unreadable;
    private final Rounds reviews;
    private final Rounds merges;

    /** The runs up to this id are a review's. */
    private volatile long inReview;

    public Folding(Term term, UnreadableFiles unreadable) {
        this.term = term;
        this.unreadable = unreadable;
        this.reviews = new Rounds(term, Duration.ZERO);
        this.merges = new Rounds(term, Duration.ZERO);
    }

    public boolean mergeIsDue() {
        return newRuns(term.state()).size() >= RUNS_PER_MERGE;
    }

    public void mergeNewRuns() {
        merges.run(() -> {
            if (!mergeIsDue() || term.board().slots() == 0) {
                return;
            }
            try (Job job = Job.pinned(term, Pin.Kind.INDEX, Term.PATIENCE)) {
                Map<Long, DeleteLogRun> runs = newRuns(job.snapshot());
                if (runs.size() > 1) {
                    List<DeleteLogShard> merged =
                            new DeleteLogMerge(term, job).of(DeleteLogRun.shardsOf(runs.values()));
                    job.await(job.record(new DeletesMerged(job.pin(), List.copyOf(runs.keySet()), false, merged)));
                }
            }
        });
    }

    /** One that somebody waits for folds every delete. */
    public void review(Effort effort) {
        review(effort, _ -> true);
    }

    /** For a review that small files have brought forward. Folding a large file reads all its keys, so it keeps its usual pace. */
    public void reviewForSmallFiles() {
        review(
                Effort.BACKGROUND,
                id -> (term.state().file(id) instanceof DataFile file && CompactionPlan.joinable(file, term.settings()))
                        || term.scheduler().random().nextInt(EARLY_REVIEWS_PER_USUAL_ONE) == 0);
    }

    private void review(Effort effort, Predicate<Long> wanted) {
        reviews.run(() -> {
            long now = term.scheduler().nowMillis();
            Retention retention = term.state().header().retention();
            long period = retention.eraseSeconds() * 1000;
            long soonEnough = now + period - period / FOLDS_PER_ERASURE;
            Collection<DeleteLogRun> runs = runsOf(term.state()).values();
            boolean all = effort != Effort.BACKGROUND
                    || runs.stream().mapToLong(DeleteLogRun::deletes).sum()
                            <= term.settings().taskRows() / SHARE_OF_TASK_ROWS_ALWAYS_FOLDED
                    || runs.stream().anyMatch(run -> retention.erasureDeadline(run.sinceMillis(), now) <= soonEnough);
            try {
                long through = merges.call(() -> inReview = term.state().instant());
                List<Long> worthFolding = merge(through, all, effort);
                fold(all ? worthFolding : worthFolding.stream().filter(wanted).toList(), effort);
                if (all && !runs.isEmpty()) {
                    fold(behindADeletion(), effort);
                }
                if (all && !worthFolding.isEmpty()) {
                    merge(through, true, effort);
                }
            } finally {
                inReview = 0;
            }
        });
    }

    /** The entries of deleted rows are erased only once their file is folded past the deletion. */
    private List<Long> behindADeletion() {
        TableState state = term.state();
        return state.filesAt(state.instant(), FileQuery.withDeletes(file -> file.foldedThrough() < file.deletedAt()))
                .filter(file -> file.foldedThrough()
                        < Math.min(VectorRef.deletedAt(file), state.tail().log().through()))
                .map(DataFile::id)
                .toList();
    }

    /** Brings the vectors of these files as far as the log is, but for those that cannot be read. */
    public void foldNow(List<Long> fileIds) {
        reviews.run(() -> {
            fold(fileIds, Effort.REQUESTED);
            fileIds.stream()
                    .filter(term.state().tail().log().behind()::containsKey)
                    .forEach(this::foldOneThatIsBehind);
        });
    }

    /** Runs other work that writes vectors, which only one job may do at a time. */
    public void inItsPlace(Consumer<Job> work) {
        reviews.run(() -> underItsPin(work));
    }

    /** As {@link #inItsPlace}, for work that replaces runs. A merge would give one of their ids to other deletes. */
    public void withNoMerge(Consumer<Job> work) {
        reviews.run(() -> merges.run(() -> underItsPin(work)));
    }

    private void underItsPin(Consumer<Job> work) {
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, Duration.ZERO)) {
            work.accept(job);
        }
    }

    /** As far as it is settled. That reads the file only if the log has unconfirmed deletes of its rows. */
    private void foldOneThatIsBehind(long id) {
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, Duration.ZERO)) {
            TableState state = job.snapshot();
            DeleteLog log = state.tail().log();
            if (state.retains(id)
                    && state.file(id) instanceof DataFile file
                    && file.foldedThrough() < log.settledThrough(file)) {
                long through = log.settledThrough(file);
                FoldDeletes.Vectors grown = job.await(job.run(
                        new FoldDeletes(
                                state.deleteKey(),
                                List.of(file),
                                LoggedDeletes.of(log, List.of(file)).upTo(through),
                                job.output()),
                        new TaskGroup(Lane.UPKEEP)));
                job.await(job.record(new VectorsGrown(job.pin(), through, List.of(id), grown.byFile())));
            }
        } catch (DamagedObjectException unconfirmed) {
            // Its deletes stay in the log, and the repair names the file.
        }
    }

    private static NavigableMap<Long, DeleteLogRun> runsOf(TableState state) {
        return state.tail().log().runs();
    }

    private Map<Long, DeleteLogRun> newRuns(TableState state) {
        Map<Long, DeleteLogRun> chosen = new TreeMap<>();
        long deletes = 0;
        for (var run : runsOf(state).tailMap(inReview, false).descendingMap().entrySet()) {
            boolean alike =
                    chosen.size() < RUNS_PER_MERGE - 1 || run.getValue().deletes() <= GROWTH_OF_NEW_RUNS * deletes;
            if (run.getValue().reviewed() || !alike) {
                break;
            }
            chosen.put(run.getKey(), run.getValue());
            deletes += run.getValue().deletes();
        }
        return chosen;
    }

    private static Map<Long, DeleteLogRun> toReview(TableState state, long through, boolean all) {
        Map<Long, DeleteLogRun> chosen = new TreeMap<>();
        long deletes = 0;
        for (var run : runsOf(state).headMap(through, true).descendingMap().entrySet()) {
            if (!all && run.getValue().reviewed() && run.getValue().deletes() > GROWTH_OF_REVIEWED_RUNS * deletes) {
                break;
            }
            chosen.put(run.getKey(), run.getValue());
            deletes += run.getValue().deletes();
        }
        return chosen;
    }

    /** Returns the files that are worth folding. */
    private List<Long> merge(long through, boolean all, Effort effort) {
        if (toReview(term.state(), through, all).isEmpty()) {
            return List.of();
        }
        try (Job job = Job.pinned(term, Pin.Kind.INDEX, effort.patience())) {
            Map<Long, DeleteLogRun> runs = toReview(job.snapshot(), through, all);
            MergeDeletes.Done done = new DeleteLogMerge(term, job).review(DeleteLogRun.shardsOf(runs.values()), all);
            job.await(job.record(new DeletesMerged(job.pin(), List.copyOf(runs.keySet()), true, done.shards())));
            return done.worthFolding();
        }
    }

    private void fold(List<Long> fileIds, Effort effort) {
        if (fileIds.isEmpty()) {
            return;
        }
        unreadable.passOver(() -> {
            try (Job job = Job.pinned(term, Pin.Kind.SETTLE, effort.patience())) {
                TableState state = job.snapshot();
                DeleteLog log = state.tail().log();
                List<DataFile> files = fileIds.stream()
                        .filter(state::retains)
                        .map(id -> Objects.requireNonNull(state.file(id)))
                        .filter(file ->
                                file.foldedThrough() < log.through() && log.settledThrough(file) >= log.through())
                        .filter(file -> !unreadable.has(file))
                        .toList();
                long rows = files.stream().mapToLong(DataFile::rows).sum();
                TaskGroup group = new TaskGroup(Lane.UPKEEP);
                job.awaitAll(Groups.ofRows(files, term.taskRows(rows), IndexTasks.FILES_PER_TASK).stream()
                        .map(some -> job.run(
                                        new FoldDeletes(
                                                state.deleteKey(), some, LoggedDeletes.of(log, some), job.output()),
                                        group)
                                .thenCompose(vectors -> job.record(new VectorsGrown(
                                        job.pin(),
                                        log.through(),
                                        some.stream().map(DataFile::id).toList(),
                                        vectors.byFile()))))
                        .toList());
            }
        });
    }
}
