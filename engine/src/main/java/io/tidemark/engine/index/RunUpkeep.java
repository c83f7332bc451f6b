package io.tidemark.engine.index;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.RunIds;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.change.MergeBegun;
import io.tidemark.timeline.change.RunsMerged;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges one index's runs, and rewrites those that hold entries of expired files or of erased rows. */
public final class RunUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(RunUpkeep.class);
    /** A task keeps its enclosures in this server's memory for as long as it waits. */
    private static final int LONGEST_QUEUE_FOR_ENCLOSURES = 8;
    /** A larger one records its ranges, so that a takeover does not make it start again. */
    private static final int TASKS_OF_A_SMALL_MERGE = 4;

    /** Each becomes a shard, which the table's state lists. */
    private static final int MOST_RANGES = 4096;

    private static final int LOOKS_PER_PERIOD = 16;

    /** With this many under way no more are begun, so a backlog makes larger merges and not a longer queue. */
    private static final int QUICK_MERGES_UNDER_WAY = 2;

    private final Term term;
    private final IndexSpec index;
    private final KeptEntries entries;
    private final Set<Long> merging = ConcurrentHashMap.newKeySet();

    private final AtomicInteger quickMerges = new AtomicInteger();

    /** The runs below this id have been considered for merging. */
    private volatile long consideredRuns = -1;
    /** By run id, when its dead rows were last found to be all within the retention. */
    private final Map<Long, Long> lookedAtNanos = new ConcurrentHashMap<>();

    RunUpkeep(Term term, IndexSpec index, KeptEntries entries) {
        this.term = term;
        this.index = index;
        this.entries = entries;
    }

    boolean mayNeedMerges(Index current) {
        return current.coverage().nextRunId() != consideredRuns;
    }

    /** Each merge goes its own way, so that a large one doesn't hold up the small ones. */
    void startMerges() {
        // Every point lookup would pay for each further run of a hash index.
        boolean behind = index.layout() != Layout.HASH
                && term.board().isBehind(term.state().id());
        // What is put off is considered again, even if no run comes.
        consideredRuns = behind ? -1 : term.state().index(index.id()).coverage().nextRunId();
        List<List<StoredRun>> groups =
                new ArrayList<>(interrupted(term.state().index(index.id()).coverage()));
        TableState state = term.state();
        MergePolicy policy = new MergePolicy(term.settings().smallRunRows(), behind);
        idleRuns(state).stream()
                .collect(Collectors.groupingBy(stored -> prospectOf(stored, state), TreeMap::new, Collectors.toList()))
                .forEach((prospect, alike) -> groups.addAll(policy.choose(alike, prospect)));
        if (!groups.isEmpty() && term.board().slots() == 0) {
            // Each would hold a thread and a pin until a worker came.
            consideredRuns = -1;
            return;
        }
        if (quickMerges.get() >= QUICK_MERGES_UNDER_WAY && groups.removeIf(this::isQuick)) {
            consideredRuns = -1;
        }
        groups.stream().filter(this::claim).forEach(this::startClaimed);
    }

    private void startClaimed(List<StoredRun> group) {
        int quick = isQuick(group) ? 1 : 0;
        quickMerges.addAndGet(quick);
        term.scheduler().start(() -> {
            try {
                term.lifetime().attempt("Merging runs", () -> mergeClaimed(group, Map.of(), Term.PATIENCE, true));
            } finally {
                quickMerges.addAndGet(-quick);
            }
        });
    }

    private boolean isQuick(List<StoredRun> group) {
        return laneFor(group.stream().mapToLong(stored -> stored.run().rows()).sum()) == Lane.QUICK;
    }

    private Lane laneFor(long rows) {
        return rows <= 4 * term.settings().smallRunRows() ? Lane.QUICK : Lane.UPKEEP;
    }

    /**
     * Returns once no run is worth rewriting for its dead entries. In the background a large rewrite is only recorded, and
     * left to {@link #startMerges}, since cleanup deletes nothing while it waits here.
     *
     * @param keepsExpired whether a run's entries of expired files are no reason to rewrite it
     */
    void purge(Effort effort, Predicate<StoredRun> keepsExpired) {
        TableState state = term.state();
        Predicate<StoredRun> hasExpired = stored -> worthPurging(state, stored, effort) && !keepsExpired.test(stored);

        if (effort != Effort.BACKGROUND) {
            // A merge in flight may have begun before the files expired.
            List<Long> busy = List.copyOf(merging);
            List<Long> recorded = state.indexes().get(index.id()) instanceof Index current
                    ? List.copyOf(current.coverage().merges().keySet())
                    : List.of();
            term.awaitCondition(() -> busy.stream().noneMatch(merging::contains)
                    && recorded.stream().noneMatch(term.state()::pinned));
        }
        List<Boolean> erased;
        do {
            TableState now = term.state();
            List<StoredRun> due = idleRuns(now).stream()
                    .filter(stored -> hasExpired.test(stored)
                            || erasureOf(now, stored, effort).isDue())
                    .toList();
            erased = term.scheduler().map(due, 8, stored -> rewrite(now, stored, hasExpired.test(stored), effort));
        } while (effort == Effort.PURGE && erased.contains(true));
    }

    /** Returns whether it erased the entries of some rows, of which there may be more. */
    private boolean rewrite(TableState state, StoredRun stored, boolean hasExpired, Effort effort) {
        Map<Long, ErasedEntries> erasing = toErase(state, stored, effort);
        if (!hasExpired && erasing.isEmpty()) {
            return false;
        }
        if (effort == Effort.PURGE
                && !hasExpired
                && RunSieve.suits(state, state.index(index.id()), stored)
                && sift(stored, sieve -> sieve.eraseDeadRows(state, erasing))) {
            return true;
        }
        if (claim(List.of(stored))) {
            rewriteClaimed(stored, erasing, effort);
        } else if (effort != Effort.BACKGROUND) {
            term.awaitCondition(() -> !merging.contains(stored.id()));
        }
        return !erasing.isEmpty()
                && !(term.state().indexes().get(index.id()) instanceof Index current
                        && current.coverage().runs().containsKey(stored.id()));
    }

    /** Returns false if the run is busy, or the sieve has declined. */
    boolean sift(StoredRun stored, Predicate<RunSieve> step) {
        if (!claim(List.of(stored))) {
            return false;
        }
        try {
            return step.test(new RunSieve(term, index, stored));
        } finally {
            release(List.of(stored.id()));
        }
    }

    private void release(List<Long> ids) {
        ids.forEach(merging::remove);
        consideredRuns = -1;
        term.changes().raise();
    }

    long indexId() {
        return index.id();
    }

    /** Only the vectors tell whether a dead row has left the retention, so the background does not read them in each round. */
    private Map<Long, ErasedEntries> toErase(TableState state, StoredRun stored, Effort effort) {
        Duration pause =
                Duration.ofSeconds(state.header().retention().eraseSeconds()).dividedBy(LOOKS_PER_PERIOD);
        lookedAtNanos.values().removeIf(nanos -> term.scheduler().since(nanos).compareTo(pause) >= 0);
        EntryErasure erasure = erasureOf(state, stored, effort);
        if (!erasure.isDue() || (effort == Effort.BACKGROUND && lookedAtNanos.containsKey(stored.id()))) {
            return Map.of();
        }
        Map<Long, ErasedEntries> chosen = Map.of();
        try {
            chosen = erasure.choose();
        } catch (DamagedObjectException damage) {
            LOG.warn(
                    "Index entries of table {} wait for a later round of erasure. {}",
                    state.name(),
                    damage.getMessage());
        }
        if (chosen.isEmpty()) {
            lookedAtNanos.put(stored.id(), term.scheduler().nanoTime());
        }
        return chosen;
    }

    private EntryErasure erasureOf(TableState state, StoredRun stored, Effort effort) {
        return new EntryErasure(term, state, state.index(index.id()), stored.run(), effort);
    }

    /** Whether a run of the index must be rewritten now, for the period of erasure to hold. */
    public static boolean isOverdue(Term term, TableState state, Index index) {
        return index.coverage().runs().values().stream()
                .anyMatch(stored -> (RunIds.deadRows(state, stored.run()) > 0
                                && Effort.BACKGROUND.mustErase(term, erasureBegins(state, index.id(), stored)))
                        || new EntryErasure(term, state, index, stored.run(), Effort.BACKGROUND).isDue());
    }

    /** A run that has left its index meanwhile, or whose index is gone, needs no rewrite. */
    private void rewriteClaimed(StoredRun stored, Map<Long, ErasedEntries> erasing, Effort effort) {
        try {
            mergeClaimed(
                    List.of(stored),
                    erasing,
                    effort.patience(),
                    effort != Effort.BACKGROUND || !isLarge(stored.run().rows()));
        } catch (TidemarkException e) {
            Index current = term.confirmedState().indexes().get(index.id());
            if (current != null && current.coverage().runs().containsKey(stored.id())) {
                throw e;
            }
        }
    }

    /** Apart from those that a purge has found to repeat a retained row's, if no file has expired since. */
    public static boolean hasExpiredEntries(TableState state, Index index) {
        return index.coverage().runs().values().stream()
                .anyMatch(stored -> RunIds.deadRows(state, stored.run()) > 0
                        && !(stored.screenedAt() instanceof Long files && files == ExpiredRows.filesExpiredIn(state)));
    }

    /**
     * The time from which a run's period of erasure counts. A backfill keeps the entries of files that expire after they were
     * sorted, and may end days later, so its runs count from the plan.
     */
    public static long erasureBegins(TableState state, long indexId, StoredRun stored) {
        boolean ofBackfill = stored.screenedAt() == null
                && stored.run().shards().stream()
                        .anyMatch(shard ->
                                state.paths().pinOf(shard.slice().location()).equals(OptionalLong.of(indexId)));
        return ofBackfill && state.indexes().get(indexId) instanceof Index built
                ? built.plan().timeMillis()
                : stored.timeMillis();
    }

    private boolean worthPurging(TableState state, StoredRun stored, Effort effort) {
        Run run = stored.run();
        long deadRows = RunIds.deadRows(state, run);
        if (deadRows == 0) {
            return false;
        }
        long rows = RunIds.rowsOf(run);
        boolean cheap = effort == Effort.REQUESTED && rows <= term.settings().taskRows();
        // The rest of a run whose files are all gone will expire by itself.
        boolean wasteful = deadRows == rows
                || (deadRows * 2 >= rows
                        && (effort != Effort.BACKGROUND || prospectOf(stored, state) != Prospect.GONE));
        return cheap || effort.mustErase(term, erasureBegins(state, index.id(), stored)) || wasteful;
    }

    private Prospect prospectOf(StoredRun stored, TableState state) {
        return Prospect.of(stored.run(), state, term.settings());
    }

    private List<StoredRun> idleRuns(TableState state) {
        Index current = state.indexes().get(index.id());
        return current == null
                ? List.of()
                : current.coverage().runs().values().stream()
                        .filter(stored -> stored.damaged().isEmpty() && !isBusy(state, stored.id()))
                        .toList();
    }

    private boolean isBusy(TableState state, long run) {
        return merging.contains(run)
                || !state.index(index.id()).coverage().mergesOf(List.of(run)).isEmpty();
    }

    /** The inputs of each recorded merge that this sequencer is not working on. */
    private List<List<StoredRun>> interrupted(Coverage coverage) {
        return coverage.merges().values().stream()
                .filter(merge -> Collections.disjoint(merging, merge.inputs()))
                .map(merge -> merge.inputs().stream()
                        .map(id -> Objects.requireNonNull(coverage.runs().get(id)))
                        .toList())
                .toList();
    }

    private synchronized boolean claim(List<StoredRun> group) {
        List<Long> ids = group.stream().map(StoredRun::id).toList();
        return Collections.disjoint(merging, ids) && merging.addAll(ids);
    }

    /** A merge that erases is recorded whatever its size, so that a repair of a vector can end it. */
    private void mergeClaimed(
            List<StoredRun> group, Map<Long, ErasedEntries> erasing, Duration patience, boolean finishIfLarge) {
        List<Long> ids = group.stream().map(StoredRun::id).toList();
        try {
            // Another sequencer may have begun it under other settings.
            List<Long> begun = term.state().indexes().get(index.id()) instanceof Index current
                    ? current.coverage().mergesOf(ids)
                    : List.of();
            LongConsumer finish = finishIfLarge ? id -> new LargeMerge(term, index, id).finish() : _ -> {};
            if (!begun.isEmpty()) {
                finish.accept(begun.getFirst());
            } else if (erasing.isEmpty()
                    && !isLarge(group.stream()
                            .mapToLong(stored -> stored.run().rows())
                            .sum())) {
                mergeSmall(group, ids, patience);
            } else if (term.state().indexes().get(index.id()) instanceof Index current
                    && current.coverage().runs().keySet().containsAll(ids)) {
                finish.accept(begin(group, ids, erasing));
            }
        } catch (DamagedObjectException damage) {
            IndexTasks.reportDamage(term, index.id(), damage.location());
        } finally {
            release(ids);
        }
    }

    private boolean isLarge(long rows) {
        return rows > TASKS_OF_A_SMALL_MERGE * term.settings().taskRows();
    }

    private long begin(List<StoredRun> group, List<Long> ids, Map<Long, ErasedEntries> erasing) {
        return term.record(new MergeBegun(
                        index.id(), ids, cuts(retained(group, term.state())), erasing.isEmpty() ? null : erasing))
                .instant();
    }

    private void mergeSmall(List<StoredRun> group, List<Long> ids, Duration patience) {
        try (Job job = Job.pinnedForIndex(term, index.id(), patience)) {
            Index current = job.snapshot().indexes().get(index.id());
            if (current != null && current.coverage().runs().keySet().containsAll(ids)) {
                List<Run> inputs = retained(group, job.snapshot());
                job.await(job.record(new RunsMerged(job.pin(), index.id(), ids, merge(job, inputs))));
            }
        }
    }

    private static List<Run> retained(List<StoredRun> group, TableState state) {
        return group.stream()
                .map(stored -> stored.run().retaining(state::retains))
                .toList();
    }

    private List<Cut> cuts(List<Run> inputs) {
        long rows = inputs.stream().mapToLong(Run::rows).sum();
        return MergePlan.cuts(
                index.layout(), inputs, rangesFor(rows, term.settings().taskRows()));
    }

    static int rangesFor(long rows, long taskRows) {
        return (int) Math.min(MOST_RANGES, Math.ceilDiv(rows, taskRows));
    }

    private Run merge(Job job, List<Run> inputs) {
        if (IndexTasks.coveredRows(inputs) == 0) {
            return Run.merged(inputs, List.of());
        }
        Lane lane = laneFor(inputs.stream().mapToLong(Run::rows).sum());
        TaskGroup tasks = new TaskGroup(lane, true);
        boolean enclose = term.board().queued(lane) < LONGEST_QUEUE_FOR_ENCLOSURES;
        List<List<Shard>> shards = job.awaitAll(MergePlan.ranges(inputs, cuts(inputs)).stream()
                .map(range -> IndexTasks.merge(
                        job, tasks, index, range, List.of(), enclose ? entries.take(range) : List.of()))
                .toList());
        return Run.merged(inputs, shards.stream().flatMap(List::stream).toList());
    }
}
