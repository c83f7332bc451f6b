package io.tidemark.engine.compaction;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.compaction.CompactionPlan.Stretch;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.RoundGaps;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.MisreadFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the rewrites that {@link CompactionPlan} chooses. */
public final class Compaction {
    private static final Duration WAIT_FOR_DELETIONS = Duration.ofSeconds(10);

    private final Term term;
    private final UnreadableFiles unreadable;
    private final RoundGaps gaps;

    /** Counts the outputs that were given up for a deletion of their inputs' rows. */
    private final AtomicLong abandoned = new AtomicLong();

    public Compaction(Term term, UnreadableFiles unreadable, RoundGaps gaps) {
        this.gaps = gaps;
        this.term = term;
        this.unreadable = unreadable;
    }

    public void round(Effort effort) {
        long endId = term.state().files().nextId();
        for (long fromId = 0; fromId < endId; ) {
            Stretch stretch = effort == Effort.BACKGROUND
                    ? Stretch.ALL
                    : plan(term.state(), effort).stretchFrom(fromId);
            long before;
            do {
                before = abandoned.get();
                unreadable.passOverInRewrite(() -> attempt(effort, stretch));
            } while (effort != Effort.BACKGROUND && abandoned.get() != before);
            fromId = stretch.toId();
        }
    }

    /** Joins the small files that folding has already been through, and returns false if there are none. */
    public boolean joinFolded() {
        long lastFileId = SmallFiles.of(term)
                .filter(file -> file.foldedThrough() >= file.addedAt())
                .mapToLong(DataFile::id)
                .findFirst()
                .orElse(-1);
        Stretch folded = new Stretch(0, lastFileId + 1);
        if (choose(term.state(), Effort.BACKGROUND, folded).isEmpty()) {
            return false;
        }
        unreadable.passOverInRewrite(() -> attempt(Effort.BACKGROUND, folded));
        return true;
    }

    private CompactionPlan plan(TableState state, Effort effort) {
        return new CompactionPlan(
                state, term.settings(), effort, term.scheduler().nowMillis());
    }

    private List<List<DataFile>> choose(TableState state, Effort effort, Stretch stretch) {
        Set<ParquetSource> misread = effort == Effort.PURGE ? misreadFiles(state, stretch) : Set.of();
        return plan(state, effort)
                .choose(
                        stretch,
                        file -> !unreadable.cannotRewrite(file)
                                && !(effort == Effort.BACKGROUND && Deletion.holds(state, file.id())),
                        file -> misread.contains(file.source()),
                        Math.max(1, term.board().slots()));
    }

    /** Those from which some other reader would get wrong rows, or an error. */
    private Set<ParquetSource> misreadFiles(TableState state, Stretch stretch) {
        List<ParquetSource> files = state.retainedFiles(stretch.fromId(), stretch.toId())
                .filter(file -> !file.removed())
                .map(DataFile::source)
                .toList();
        Set<ParquetSource> misread = new HashSet<>(new OddValues(term.node()).misleading(files, state.schema()));
        misread.addAll(new MisreadFiles(
                        term.node().parquet(), term.scheduler(), term.node().cache())
                .toRewrite(files.stream(), state.schema())
                .keySet());
        return misread;
    }

    private void attempt(Effort effort, Stretch stretch) {
        if (choose(term.state(), effort, stretch).isEmpty()) {
            return;
        }
        try (Job job = Job.pinned(term, Pin.Kind.REWRITE, effort.patience())) {
            TableSpec table = job.snapshot().spec();
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            TaskGroup additions = new TaskGroup(Lane.UPKEEP, true);
            CompletableFuture<?>[] groups = choose(job.snapshot(), effort, stretch).stream()
                    .map(inputs -> job.run(
                                    new CompactFiles(table.schema(), table.indexes(), inputs, job.output()), tasks)
                            .thenCompose(written ->
                                    term.scheduler().fork(() -> putInPlace(job, inputs, written, additions, effort))))
                    .toArray(CompletableFuture<?>[]::new);
            // One unreadable file fails only its own group.
            job.await(CompletableFuture.allOf(groups));
        }
    }

    private Part putInPlace(Job job, List<DataFile> inputs, Part written, TaskGroup additions, Effort effort) {
        Map<String, String> units = term.timeUnits().get().notesFor(term.state(), inputs);
        if (!units.isEmpty()) {
            term.record(new TableAltered(null, units, List.of()));
        }
        Part covered = job.await(withLaterIndexes(job, written, additions));
        if (!outlastDeletions(inputs, effort)) {
            abandoned.incrementAndGet();
            return covered;
        }
        return gaps.inGap(effort, () -> swap(job, inputs, covered, effort))
                ? covered
                : putInPlace(job, inputs, covered, additions, effort);
    }

    /** Waits for the deletions that hold the files, and returns whether all are then free and still in the table. */
    private boolean outlastDeletions(List<DataFile> inputs, Effort effort) {
        return term.awaitCondition(
                        effort == Effort.BACKGROUND ? WAIT_FOR_DELETIONS : Duration.ofDays(1),
                        () -> !Deletion.holds(term.state(), inputs.getFirst().id()))
                && !anyGone(inputs.stream().map(DataFile::id).toList());
    }

    private boolean anyGone(List<Long> inputs) {
        TableState state = term.state();
        return inputs.stream().anyMatch(id -> !(state.file(id) instanceof DataFile file) || file.removed());
    }

    /** Its own pin keeps the tail from letting go of the commits that come while the inputs' deletes are carried over. */
    private boolean swap(Job job, List<DataFile> inputs, Part written, Effort effort) {
        List<Long> ids = inputs.stream().map(DataFile::id).toList();
        if (!job.snapshot().schema().keyed() && lastDeletionIn(term.state(), ids) < job.pin()) {
            return record(
                    job,
                    new Compacted(
                            job.pin(),
                            ids,
                            inputs.getFirst().foldedThrough(),
                            written.data(),
                            written.entries(),
                            null));
        }
        try (Job holding = Job.pinned(term, Pin.Kind.COMPACT, effort.patience())) {
            TableState state = holding.snapshot();
            DeleteLog log = state.tail().log();
            List<DataFile> now =
                    ids.stream().map(state::file).filter(Objects::nonNull).toList();
            if (anyGone(ids)) {
                return false;
            }
            if (!now.stream().allMatch(state.tail()::isLevelWithLog)) {
                throw ErrorCode.REFUSED.error("An input of the compaction is no longer settled");
            }
            VectorRef carried = written.data() == null
                    ? null
                    : job.await(job.run(
                                    new CarryDeletes(
                                            state.schema().keyColumns(),
                                            inputs,
                                            now,
                                            LoggedDeletes.of(log, now),
                                            job.output()),
                                    new TaskGroup(Lane.QUICK)))
                            .vector();
            return record(
                    job,
                    new Compacted(
                            job.pin(),
                            ids,
                            log.through(),
                            written.data(),
                            written.entries(),
                            carried == null ? null : carried.withDeletedAt(lastDeletionIn(state, ids))));
        }
    }

    private static long lastDeletionIn(TableState state, List<Long> files) {
        return files.stream()
                .map(state::file)
                .filter(Objects::nonNull)
                .mapToLong(VectorRef::deletedAt)
                .max()
                .orElse(0);
    }

    /** Returns false if a new index or a deletion has come between. */
    private boolean record(Job job, Compacted change) {
        try {
            job.await(job.submit(change));
            return true;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.REFUSED
                    && !job.failed()
                    && (change.wouldBeDebt(term.state())
                            || change.missesADeletion(term.state())
                            || anyGone(change.inputs()))) {
                return false;
            }
            throw e;
        }
    }

    /** A round can outlast a whole build. Without this its files would be debt, which lookups read directly. */
    private CompletableFuture<Part> withLaterIndexes(Job job, Part written, TaskGroup group) {
        ParquetSource data = written.data();
        Optional<IndexSpec> lacking = term.state().spec().indexes().stream()
                .filter(index -> !written.entries().containsKey(index.id()))
                .findFirst();
        if (data == null || lacking.isEmpty()) {
            return CompletableFuture.completedFuture(written);
        }
        IndexSpec index = lacking.get();
        return job.run(new IndexFiles(index, List.of(data), IndexFiles.Purpose.LATER_FILES, job.output()), group)
                .thenCompose(shards -> {
                    Map<Long, List<Shard>> entries = new TreeMap<>(written.entries());
                    entries.put(index.id(), shards.list());
                    return withLaterIndexes(job, new Part(data, null, entries), group);
                });
    }
}
