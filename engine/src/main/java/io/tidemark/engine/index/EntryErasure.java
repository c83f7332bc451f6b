package io.tidemark.engine.index;

import io.tidemark.engine.RunIds;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.RowMask;
import io.tidemark.format.run.Run;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.FileDeletes;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Merge;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the dead rows whose entries a rewrite of one run leaves out. It is for files that stay in the table: imported and
 * followed ones, and those that compaction has failed to rewrite in time. See journal/decisions/entries-of-erased-rows.md.
 */
record EntryErasure(Term term, TableState state, Index index, Run run, Effort effort) {
    /** Bounds the mask that each worker holds, at about two bytes a row. The rest is left to the next rewrite. */
    private static final int TASK_ROWS_PER_REWRITE = 8;

    private static final int PARTS_OF_A_PERIOD_LATE = 4;

    /** It reads nothing. */
    boolean isDue() {
        boolean cheap = effort == Effort.REQUESTED
                && RunIds.rowsOf(run) <= term.settings().taskRows();
        FileQuery mayBeDue =
                FileQuery.withDeletes(file -> index.coverage().erasedOf(file.id()) instanceof ErasedEntries erased
                        ? file.deadRows() > erased.rows() && (cheap || effort.mustErase(term, erased.timeMillis()))
                        : cheap || file.id() == FileDeletes.SEVERAL || effort.mustErase(term, file.sinceMillis()));
        return index.ready()
                && files(mayBeDue)
                        .anyMatch(file -> waiting(file) > 0
                                && throughOf(file) > erasedOf(file).through()
                                && (cheap
                                        || effort.mustErase(term, erasedOf(file).timeMillis())));
    }

    /** Empty if retained instants still have all those rows. Files with none are listed too, so that they come due together. */
    Map<Long, ErasedEntries> choose() {
        long now = term.scheduler().nowMillis();
        long room = TASK_ROWS_PER_REWRITE * term.settings().taskRows();
        Map<Long, ErasedEntries> chosen = new TreeMap<>();
        List<DataFile> toRead = new ArrayList<>();
        for (DataFile file : files(FileQuery.ANY).toList()) {
            if (waiting(file) > 0) {
                toRead.add(file);
            } else {
                chosen.put(
                        file.id(),
                        new ErasedEntries(
                                erasedOf(file).through(), erasedOf(file).rows(), now));
            }
        }
        toRead.sort(Comparator.comparingLong(file -> erasedOf(file).timeMillis()));
        long found = 0;
        for (Iterator<List<DataFile>> groups = groupsOf(term, toRead).iterator(); groups.hasNext() && found < room; ) {
            List<DataFile> group = groups.next();
            forEachVector(
                    term,
                    group,
                    (file, vector) -> chosen.put(
                            file.id(),
                            new ErasedEntries(
                                    throughOf(file),
                                    vector.deadAt(throughOf(file)).getCardinality(),
                                    now)));
            found += group.stream()
                    .mapToLong(file ->
                            Objects.requireNonNull(chosen.get(file.id())).rows()
                                    - erasedOf(file).rows())
                    .sum();
        }
        return found == 0 ? Map.of() : chosen;
    }

    /** The rows that a recorded merge leaves out and its inputs still have, in the ordinals of its output. */
    static Slice storeMask(Term term, Job job, Merge merge, Coverage coverage) {
        RowMask mask = new RowMask();
        forRowsToLeaveOut(
                term,
                job.snapshot(),
                coverage,
                Run.merged(merge.runsIn(coverage), List.of()),
                merge.erasing(),
                mask::add);
        return store(term, job, mask);
    }

    /** Gives, for each file with rows that are to lose their entries now, the ordinal of its first row and their positions. */
    static void forRowsToLeaveOut(
            Term term,
            TableState state,
            Coverage coverage,
            Run run,
            Map<Long, ErasedEntries> erasing,
            BiConsumer<Long, RoaringBitmap> action) {
        Map<Long, Long> starts = new TreeMap<>();
        List<DataFile> files = new ArrayList<>();
        long start = 0;
        for (int i = 0; i < run.fileIds().length; start += run.fileRows()[i++]) {
            long id = run.fileIds()[i];
            if (erasing.get(id) instanceof ErasedEntries after
                    && !(coverage.erasedOf(id) instanceof ErasedEntries before && before.through() == after.through())
                    && state.retains(id)) {
                starts.put(id, start);
                files.add(Objects.requireNonNull(state.file(id)));
            }
        }
        for (List<DataFile> group : groupsOf(term, files)) {
            forEachVector(term, group, (file, vector) -> {
                RoaringBitmap rows = vector.deadAt(
                        Objects.requireNonNull(erasing.get(file.id())).through());
                if (coverage.erasedOf(file.id()) instanceof ErasedEntries before) {
                    rows.andNot(vector.deadAt(before.through()));
                }
                action.accept(Objects.requireNonNull(starts.get(file.id())), rows);
            });
        }
    }

    static Slice store(Term term, Job job, RowMask mask) {
        byte[] bytes = mask.encode();
        String location = job.output().names(term.node(), "mask").get();
        term.node().store().put(location, bytes);
        return new Slice(location, 0, bytes.length);
    }

    private Stream<DataFile> files(FileQuery among) {
        return RunIds.filesOf(run, state, FileQuery.withDeletes(staying()).and(among))
                .filter(file -> !file.removed());
    }

    private Predicate<FileDeletes> staying() {
        Retention retention = state.header().retention();
        long now = term.scheduler().nowMillis();
        long grace = retention.eraseSeconds() * 1000 / PARTS_OF_A_PERIOD_LATE;
        return file -> effort == Effort.PURGE
                || state.following() != null
                || (file.imported() && retention.keepsImports())
                || retention.erasureDeadline(file.sinceMillis(), now) + grace < now;
    }

    private int waiting(DataFile file) {
        return file.deadRows() - erasedOf(file).rows();
    }

    private ErasedEntries erasedOf(DataFile file) {
        return Objects.requireNonNullElseGet(
                index.coverage().erasedOf(file.id()),
                () -> new ErasedEntries(
                        0, 0, Objects.requireNonNull(file.vector()).sinceMillis()));
    }

    /** No later vector may gain a delete up to it. Below level 6, a followed file's deletes go straight into its vector. */
    private long throughOf(DataFile file) {
        Tail tail = state.tail();
        boolean allFolded = (state.following() != null || VectorRef.deletedAt(file) > file.foldedThrough())
                && !tail.log().hasDeletesAfter(file.foldedThrough())
                && tail.between(tail.log().settledThrough(file), state.horizon())
                        .isEmpty();
        return allFolded
                ? state.horizon()
                // A rewrite may have gone further while nothing was left to fold, and those entries do not come back.
                : Math.max(erasedOf(file).through(), Math.min(state.horizon(), file.foldedThrough()));
    }

    private static List<List<DataFile>> groupsOf(Term term, List<DataFile> files) {
        return Groups.packed(
                files, file -> (double) file.deadRows() / term.settings().taskRows());
    }

    private static void forEachVector(Term term, List<DataFile> files, BiConsumer<DataFile, DeletionVector> action) {
        Iterator<DeletionVector> vectors =
                Readers.of(term.node()).afresh().vectorsOf(files).iterator();
        files.forEach(file -> action.accept(file, vectors.next()));
    }
}
