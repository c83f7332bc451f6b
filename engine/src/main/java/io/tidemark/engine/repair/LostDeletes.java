package io.tidemark.engine.repair;

import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.SourceScopes;
import io.tidemark.engine.settling.RoundsWithout;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Replaces lost vectors and shards of the delete log with what the table's rows prove. The instants of those deletes are
 * lost too, so all earlier instants expire.
 */
record LostDeletes(Term term, LossInquiry.Proof lost) {
    /** Makes those vectors again of which every row is proven dead, so that none comes back. */
    void remakeVectors() {
        replace(false);
    }

    /** Rows come back unless a later row with their key is there, or under {@code latest_by} a newer row or marker. */
    void giveUp() {
        // First, so that no state has such rows without the mark.
        term.record(TableAltered.noting(HeaderNote.REVIVED_ROWS, true));
        replace(true);
    }

    /** For a followed table that has taken in afresh all the files that they were about. */
    void dropShards() {
        term.awaitCondition(this::noRoundRuns);
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, Duration.ZERO)) {
            dropShards(job);
        }
        if (hasLostKeys(term.state())) {
            new RoundsWithout(term, lostKeys(term.state())).run();
        }
    }

    private boolean hasLostKeys(TableState state) {
        return !lostKeys(state).isEmpty();
    }

    private Set<String> lostKeys(TableState state) {
        return new LivenessObjects(state)
                .parts().stream()
                        .map(part -> part.keys().slice().location())
                        .filter(lost::covers)
                        .collect(Collectors.toSet());
    }

    /** The ids of the retained files whose dead rows are not known. */
    Set<Long> harmedFiles(TableState state) {
        List<DeleteLogShard> lostShards = lostShards(state);
        // A comparison would need the whole tail for any file that it kept and that the tail may reach.
        boolean lostKeys = hasLostKeys(state);
        SourceScopes scopes = SourceScopes.of(state);
        return state.retainedFiles(FileQuery.ANY)
                .filter(file -> lostVector(file)
                        || isInAny(lostShards, file)
                        || (lostKeys
                                && !scopes.reaching(
                                                file.id(), state.tail().log().settledThrough(file))
                                        .isEmpty()))
                .map(DataFile::id)
                .collect(Collectors.toSet());
    }

    private List<DeleteLogShard> lostShards(TableState state) {
        return state.tail().log().shards().stream().filter(this::isLost).toList();
    }

    private static boolean isInAny(List<DeleteLogShard> shards, DataFile file) {
        return shards.stream()
                .anyMatch(shard ->
                        Address.fileId(shard.first()) <= file.id() && file.id() <= Address.fileId(shard.last()));
    }

    private boolean noRoundRuns() {
        return term.state().pins().values().stream().noneMatch(pin -> pin.kind() == Pin.Kind.SETTLE);
    }

    private void replace(boolean atAnyCost) {
        term.awaitCondition(this::noRoundRuns);
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, Duration.ZERO)) {
            TableState state = job.snapshot();
            Map<Long, VectorRef> vectors = new TreeMap<>();
            Map<Long, Integer> folded = new TreeMap<>();
            for (FindSuperseded.Done done : search(job, atAnyCost)) {
                vectors.putAll(done.vectors());
                folded.putAll(done.folded());
            }
            if (atAnyCost && state.schema().ranked()) {
                rankAgain(job, vectors).forEach(done -> vectors.putAll(done.vectors()));
            }
            vectors.entrySet().removeIf(found -> {
                DataFile file = Objects.requireNonNull(state.file(found.getKey()));
                return atAnyCost
                        ? !lostVector(file) && found.getValue().deadRows() <= file.deadRows()
                        : !Objects.equals(folded.get(file.id()), file.deadRows());
            });
            boolean onlyHistoryNeedsThem =
                    state.filesAt(state.instant(), FileTrait.WITH_VECTOR).noneMatch(this::lostVector)
                            && state.retainedFiles(FileTrait.WITH_VECTOR).anyMatch(this::lostVector);
            if (vectors.isEmpty() && !atAnyCost && !onlyHistoryNeedsThem) {
                return;
            }
            new EarlyExpiry(term).toLastEvent(lost);
            job.await(job.record(new VectorsGrown(job.pin(), 0, List.of(), vectors)));
            if (atAnyCost) {
                dropShards(job);
            }
        }
    }

    private List<FindSuperseded.Done> search(Job job, boolean withLog) {
        TableState state = job.snapshot();
        List<DeleteLogShard> lostShards = lostShards(state);
        Predicate<DataFile> lostLog = file -> isInAny(lostShards, file);
        Function<DataFile, DatedFile> dated = file -> DatedFile.of(state, file, lostVector(file), lostLog.test(file));
        LoggedDeletes log = soundLog(state);
        // Only a whole log tells which of a file's superseded rows were in its vector.
        List<DataFile> harmed = state.listed(state.filesAt(state.instant(), FileQuery.ANY)
                .filter(file -> lostLog.test(file) ? withLog : lostVector(file)));
        long knownOfAll = harmed.stream()
                .map(dated)
                .mapToLong(DatedFile::knownThrough)
                .min()
                .orElse(Long.MAX_VALUE);
        List<DatedFile> writes = state.listed(state.filesAt(state.instant(), FileQuery.ANY)
                .map(dated)
                .filter(file -> state.schema().keyed() && file.newestWrite() > knownOfAll));
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
        return job.awaitAll(Groups.ofRows(harmed, SameKeys.ROWS_PER_PASS, IndexTasks.FILES_PER_TASK).stream()
                .map(group -> group.stream().map(dated).toList())
                .map(group -> {
                    long known = group.stream()
                            .mapToLong(DatedFile::knownThrough)
                            .min()
                            .orElseThrow();
                    List<DatedFile> later = writes.stream()
                            .filter(file -> file.newestWrite() > known)
                            .toList();
                    return job.run(
                            new FindSuperseded(
                                    state.schema().keyColumns(),
                                    group,
                                    later,
                                    log,
                                    job.output(),
                                    state.schema().ranked() ? state.schema().rankColumn() : null),
                            tasks);
                })
                .toList());
    }

    /**
     * The tail still knows which of its rows are ignored and which rows it replaces, so only the settled rows are ranked.
     *
     * @param found the vectors so far of all files that have lost deletes
     */
    private List<FindOutranked.Done> rankAgain(Job job, Map<Long, VectorRef> found) {
        TableState state = job.snapshot();
        long through = state.tail().log().through();
        Function<DataFile, DatedFile> dated = file -> DatedFile.of(
                state, found.get(file.id()) instanceof VectorRef vector ? file.withVector(vector) : file, false, false);
        List<DatedFile> settled = state.listed(
                state.filesAt(state.instant(), FileQuery.ANY).map(dated).filter(file -> file.newestWrite() <= through));
        List<DatedFile> rivals = settled.stream()
                .filter(file -> file.settledThrough() >= through)
                .toList();
        List<DataFile> harmed = settled.stream()
                .map(DatedFile::file)
                .filter(file -> found.containsKey(file.id()))
                .toList();
        TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
        return job.awaitAll(Groups.ofRows(harmed, SameKeys.ROWS_PER_PASS, IndexTasks.FILES_PER_TASK).stream()
                .map(group -> new FindOutranked(
                        state.schema(),
                        group.stream().map(dated).toList(),
                        rivals,
                        List.copyOf(found.keySet()),
                        soundLog(state),
                        state.tail().ranks(),
                        job.output()))
                // Below that level a worker may not know the task.
                .map(task -> state.header().level() < FindOutranked.FEATURE_LEVEL
                        ? CompletableFuture.completedFuture(task.run(term.node()))
                        : job.run(task, tasks))
                .toList());
    }

    private LoggedDeletes soundLog(TableState state) {
        return new LoggedDeletes(
                state.tail().log().runs().values().stream()
                        .map(run ->
                                new DeleteLogRun(run.through(), run.sinceMillis(), run.reviewed(), soundShards(run)))
                        .toList(),
                state.tail().log().through());
    }

    private void dropShards(Job job) {
        term.state().tail().log().runs().forEach((id, run) -> {
            if (run.shards().stream().anyMatch(this::isLost)) {
                job.await(job.record(new DeletesMerged(job.pin(), List.of(id), false, soundShards(run))));
            }
        });
    }

    private List<DeleteLogShard> soundShards(DeleteLogRun run) {
        return run.shards().stream().filter(shard -> !isLost(shard)).toList();
    }

    private boolean isLost(DeleteLogShard shard) {
        return lost.covers(shard.slice().location());
    }

    private boolean lostVector(DataFile file) {
        return file.vector() instanceof VectorRef vector
                && lost.covers(vector.slice().location());
    }
}
