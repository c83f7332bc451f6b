package io.tidemark.engine.deletion;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.folding.Folding;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.DeletionAdvanced;
import io.tidemark.timeline.change.RowsDeleted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes one deletion from its recorded progress to its end. */
record DeletionJob(Term term, Folding folding, Job job) {

    private static final int FILES_PER_TASK = 64;

    /** A file that the last record unpacks is also in the pin, in that record and in its encodings. */
    private static final long HEAP_PER_UNPACKED_FILE = 4096;

    /** Progress is recorded after so many tasks for each slot. */
    private static final int TASKS_PER_SLOT = 4;

    /** How many instants other records may take while the vectors are written, on the first try. */
    private static final long FIRST_LEAD = 16;

    private static final int GROWTH_OF_LEAD = 4;

    void run() {
        search();
        if (deletion().found().stream().allMatch(found -> found.rows().isEmpty())) {
            term.record(new RowsDeleted(job.pin(), 0, 0, Map.of()));
        } else {
            folding.inItsPlace(this::kill);
        }
    }

    private Pin pin() {
        if (!(term.state().pins().get(job.pin()) instanceof Pin pin)) {
            throw ErrorCode.REFUSED.error("The deletion has ended");
        }
        return pin;
    }

    private Deletion deletion() {
        return Objects.requireNonNull(pin().deletion());
    }

    private void search() {
        TableState state = term.state();
        Deletion deletion = deletion();
        term.timeUnits()
                .get()
                .checkRead(state, state.instant(), deletion.condition().keys().terms().sources().stream());
        Candidates candidates = new Candidates(term, job, state, deletion);
        state.inSteps(candidates.below(pin().fileIds()))
                .forEach(step -> search(deletion, new ArrayDeque<>(inTasks(state, step))));
    }

    private void search(Deletion deletion, Deque<List<DataFile>> left) {

        while (!left.isEmpty()) {
            List<List<DataFile>> wave = Stream.generate(left::remove)
                    .limit(Math.min(
                            left.size(),
                            TASKS_PER_SLOT * Math.max(1, term.board().slots())))
                    .toList();
            List<Deletion.Found> found =
                    runAll(wave, files -> new FindMatches(deletion.condition(), files, job.output()));
            requireRoomFor(Stream.concat(deletion().found().stream(), found.stream()));
            term.record(new DeletionAdvanced(
                    job.pin(),
                    wave.getLast().getLast().id() + 1,
                    found.stream()
                            .filter(some ->
                                    !some.whole().isEmpty() || !some.rows().isEmpty())
                            .toList()));
        }
    }

    /** All rows go in one record, which unpacks each file that keeps some. */
    private void requireRoomFor(Stream<Deletion.Found> found) {
        TableState state = term.state();
        long unpacked = found.mapToLong(some -> some.rows().size()).sum();
        long most = term.scheduler().heap().sizeOf(HeapAccount.ALL) / HEAP_PER_UNPACKED_FILE;
        if (state.files().paged() != null && unpacked > most) {
            throw ErrorCode.TOO_LARGE.error(
                    "The deletion would change over " + most + " files of table '" + state.name()
                            + "', which is all that this server's heap allows. Narrow its condition, or give the servers more memory.");
        }
    }

    /** Commits are never held, so the vectors get an instant that lies far enough ahead. */
    private void kill(Job writing) {
        Map<Long, Slice> matches = new TreeMap<>();
        deletion().found().forEach(found -> matches.putAll(found.rows()));
        List<List<DataFile>> groups = inTasks(writing.snapshot(), matches.keySet());
        for (long lead = FIRST_LEAD * Math.max(1, groups.size()); ; ) {
            long begun = term.state().instant();
            long stamp = begun + lead;
            Map<Long, VectorRef> vectors = new TreeMap<>();
            runAll(
                            groups,
                            files -> new KillMatches(
                                    files,
                                    files.stream()
                                            .map(file -> Objects.requireNonNull(matches.get(file.id())))
                                            .toList(),
                                    stamp,
                                    writing.output()))
                    .forEach(grown -> vectors.putAll(grown.byFile()));
            try {
                term.record(new RowsDeleted(job.pin(), writing.pin(), stamp, vectors));
                return;
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.REFUSED || term.state().instant() < stamp) {
                    throw e;
                }
                lead = GROWTH_OF_LEAD * (term.state().instant() - begun);
            }
        }
    }

    private List<List<DataFile>> inTasks(TableState state, Collection<Long> ids) {
        List<DataFile> files = ids.stream()
                .map(state::file)
                .filter(file -> file != null && !file.removed())
                .toList();
        return Groups.ofRows(
                files, term.taskRows(files.stream().mapToLong(DataFile::rows).sum()), FILES_PER_TASK);
    }

    private <R> List<R> runAll(List<List<DataFile>> groups, Function<List<DataFile>, Task<R>> task) {
        TaskGroup group =
                new TaskGroup(Lane.UPKEEP, groups.size() <= term.board().slots());
        List<CompletableFuture<R>> running =
                groups.stream().map(files -> job.run(task.apply(files), group)).toList();
        try {
            return running.stream().map(job::await).toList();
        } finally {
            running.forEach(each -> each.cancel(false));
        }
    }
}
