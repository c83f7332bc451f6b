package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.engine.follow.Findings;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * An earlier release could lose the logged deletes of a followed table's first snapshot, and nothing but the source shows that. Until the
 * table records a comparison at a later level, each server therefore makes its own before it answers. What it cannot compare holds up only
 * the rows of those files.
 */
final class InheritedDeletes implements SourceDoubts {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);

    /** A sequencer may end before it has mended the table, and the next has to be told again. */
    private static final Duration LIFE_OF_A_DIFFERENCE = Duration.ofSeconds(30);

    private static final Duration LIFE_OF_A_FAILURE = Duration.ofSeconds(1);
    private static final long NO_FILE = -1;

    private enum Outcome {
        RIGHT,
        /** It found no difference, and waiting will not help it to compare the rest. */
        INCOMPLETE,
        /** The table is being compared or mended, or its source is away. */
        PENDING
    }

    /**
     * @param unproven by id, among the suspect files
     * @param dueNanos when to compare again, unless it is right
     */
    private record Verdict(Outcome outcome, LongPredicate unproven, String problem, long dueNanos) {}

    private final Scheduler scheduler;
    private final Means means;
    private final NavigableMap<Long, CompletableFuture<Verdict>> bySnapshot = new TreeMap<>();

    /** The snapshots that are followed after a right one build on it. */
    private final AtomicLong rightFrom = new AtomicLong(Long.MAX_VALUE);

    /** So do they on the files that were right in these. Only a read of another file waits for a new comparison. */
    private final NavigableMap<Long, Verdict> incomplete = new ConcurrentSkipListMap<>();

    InheritedDeletes(Scheduler scheduler, Means means) {
        this.scheduler = scheduler;
        this.means = means;
    }

    @Override
    public boolean areRight(TableState state, long instant) {
        if (!(suspectSnapshot(state, instant).orElse(null) instanceof Long snapshot)) {
            return true;
        }
        CompletableFuture<Verdict> verdict = verdictOn(state, snapshot);
        return verdict.isDone() && scheduler.await(verdict).outcome == Outcome.RIGHT;
    }

    @Override
    public long awaitLatest(TableState known, long reached, Supplier<TableState> fresh) {
        // A later state may be the first that has logged deletes.
        TableState state = known.instant() < reached && Following.hasUnprovenFirstDeletes(known) ? fresh.get() : known;
        if (showsNoDifference(state, reached)) {
            return reached;
        }
        long startNanos = scheduler.nanoTime();
        for (TableState now = state; ; now = fresh.get()) {
            Verdict verdict = await(now, now.snapshots().lastKey(), PATIENCE.minus(scheduler.since(startNanos)));
            if (verdict.outcome != Outcome.PENDING || !mayBeLost(now)) {
                return now.instant();
            }
            if (scheduler.since(startNanos).compareTo(PATIENCE) >= 0) {
                throw refusal(now, verdict);
            }
            scheduler.sleep(POLL);
        }
    }

    @Override
    public void requireNoDifference(TableState state, long instant) {
        if (!showsNoDifference(state, instant) && state.snapshots().floorKey(instant) instanceof Long snapshot) {
            Verdict verdict = scheduler.idle(() -> await(state, snapshot, PATIENCE));
            if (verdict.outcome == Outcome.PENDING) {
                throw refusal(state, verdict);
            }
        }
    }

    @Override
    public LongConsumer checkOfFiles(TableState state, long instant) {
        if (!(suspectSnapshot(state, instant).orElse(null) instanceof Long snapshot)) {
            return _ -> {};
        }
        AtomicLong passed = new AtomicLong(NO_FILE);
        return id -> {
            if (id != passed.get()
                    && (!(state.file(id) instanceof DataFile file) || isSuspect(state, file))
                    && !wasRight(id, snapshot)) {
                Verdict verdict = scheduler.idle(() -> await(state, snapshot, PATIENCE));
                if (verdict.unproven.test(id)) {
                    throw refusal(state, verdict);
                }
            }
            passed.set(id);
        };
    }

    private boolean wasRight(long fileId, long snapshot) {
        return snapshot >= rightFrom.get()
                || (incomplete.floorEntry(snapshot) instanceof Map.Entry<Long, Verdict> earlier
                        && !earlier.getValue().unproven.test(fileId));
    }

    private boolean showsNoDifference(TableState state, long instant) {
        return incomplete.floorKey(instant) != null || areRight(state, instant);
    }

    private Optional<Long> suspectSnapshot(TableState state, long instant) {
        return mayBeLost(state)
                ? Optional.ofNullable(state.snapshots().floorKey(instant))
                        .filter(snapshot -> snapshot < rightFrom.get())
                : Optional.empty();
    }

    private static boolean mayBeLost(TableState state) {
        return Following.hasUnprovenFirstDeletes(state)
                && !Following.lacksDeletes(state)
                && state.tail().log().sourceKey() != null;
    }

    /** It was a new vector that hid a file's logged deletes, and the horizon is never before the first snapshot. */
    private static boolean isSuspect(TableState state, DataFile file) {
        return file.vector() != null && file.addedAt() <= state.horizon();
    }

    private Verdict await(TableState state, long snapshot, Duration patience) {
        CompletableFuture<Verdict> verdict = verdictOn(state, snapshot);
        return scheduler.awaitWhileWanted(verdict, patience.isPositive() ? patience : POLL)
                ? scheduler.await(verdict)
                : unproven(Outcome.PENDING, "It is still being compared with its source.", Duration.ZERO);
    }

    private synchronized CompletableFuture<Verdict> verdictOn(TableState state, long snapshot) {
        bySnapshot.headMap(state.snapshots().firstKey()).clear();
        incomplete.headMap(state.snapshots().firstKey()).clear();
        CompletableFuture<Verdict> verdict = bySnapshot.get(snapshot);
        if (verdict == null
                || verdict.isCompletedExceptionally()
                || (verdict.isDone()
                        && verdict.resultNow().outcome != Outcome.RIGHT
                        && scheduler.since(verdict.resultNow().dueNanos).isPositive())) {
            verdict = scheduler.forAll(() -> scheduler.fork(() -> remember(snapshot, compare(state, snapshot))));
            bySnapshot.put(snapshot, verdict);
        }
        return verdict;
    }

    private Verdict remember(long snapshot, Verdict verdict) {
        if (verdict.outcome == Outcome.INCOMPLETE) {
            incomplete.put(snapshot, verdict);
        }
        return verdict;
    }

    private Verdict compare(TableState state, long snapshot) {
        Long next = state.snapshots().higherKey(snapshot);
        Optional<Findings> found;
        try {
            found = means.compare(next == null ? state.instant() : next - 1, file -> isSuspect(state, file));
        } catch (TidemarkException e) {
            return unproven(
                    e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.REFUSED
                            ? Outcome.PENDING
                            : Outcome.INCOMPLETE,
                    "It cannot be compared with its source. " + e.getMessage(),
                    LIFE_OF_A_FAILURE);
        }
        if (found.isEmpty()) {
            return unproven(
                    Outcome.INCOMPLETE,
                    "Its source no longer has this snapshot to compare it with.",
                    LIFE_OF_A_FAILURE);
        }
        if (!found.get().same()) {
            incomplete.clear();
            return unproven(
                    Outcome.PENDING,
                    "This snapshot differs from its source. The table is being mended.",
                    LIFE_OF_A_DIFFERENCE);
        }
        Set<Long> uncompared = found.get().uncompared();
        if (next == null && uncompared.isEmpty()) {
            rightFrom.accumulateAndGet(snapshot, Math::min);
        }
        return new Verdict(
                uncompared.isEmpty() ? Outcome.RIGHT : Outcome.INCOMPLETE,
                uncompared::contains,
                "A file with some of these rows cannot be read to compare it with its source.",
                scheduler.nanoTime() + LIFE_OF_A_FAILURE.toNanos());
    }

    private Verdict unproven(Outcome outcome, String problem, Duration life) {
        return new Verdict(outcome, _ -> true, problem, scheduler.nanoTime() + life.toNanos());
    }

    private static TidemarkException refusal(TableState state, Verdict verdict) {
        return ErrorCode.UNAVAILABLE.error(
                "An earlier release may have lost deletes of table '" + state.name() + "'. " + verdict.problem);
    }
}
