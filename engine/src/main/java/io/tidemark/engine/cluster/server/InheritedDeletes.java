package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * An earlier release could lose a followed table's logged deletes, and nothing but the source shows that. Until the table records a
 * comparison at a later level, each server therefore makes its own before it answers.
 */
final class InheritedDeletes {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);

    /** A sequencer may end before it has mended the table, and the next has to be told again. */
    private static final Duration LIFE_OF_A_DIFFERENCE = Duration.ofSeconds(30);

    private static final Duration LIFE_OF_A_FAILURE = Duration.ofSeconds(1);

    /** @param dueNanos when to compare again, unless it is right */
    private record Verdict(boolean right, String problem, long dueNanos) {}

    private final Scheduler scheduler;
    private final LongFunction<Optional<Boolean>> differs;
    private final NavigableMap<Long, CompletableFuture<Verdict>> bySnapshot = new TreeMap<>();

    /** The snapshots that are followed after a right one build on it. */
    private final AtomicLong rightFrom = new AtomicLong(Long.MAX_VALUE);

    /** @param differs compares an instant with the source, and has it mended. Empty if it cannot tell. */
    InheritedDeletes(Scheduler scheduler, LongFunction<Optional<Boolean>> differs) {
        this.scheduler = scheduler;
        this.differs = differs;
    }

    /** It does not wait, but begins the comparison that is missing. */
    boolean areRight(TableState state, long instant) {
        if (!mayBeLost(state)
                || !(state.snapshots().floorKey(instant) instanceof Long snapshot)
                || snapshot >= rightFrom.get()) {
            return true;
        }
        CompletableFuture<Verdict> verdict = verdictOn(state, snapshot);
        return verdict.isDone() && scheduler.await(verdict).right;
    }

    /** Returns an instant that is right: this one, or the latest once the table has been mended. */
    long awaitLatest(TableState state, long reached, Supplier<TableState> fresh) {
        if (areRight(state, reached)) {
            return reached;
        }
        long startNanos = scheduler.nanoTime();
        for (TableState now = state; ; now = fresh.get()) {
            Verdict verdict = await(now, now.snapshots().lastKey(), PATIENCE.minus(scheduler.since(startNanos)));
            if (verdict.right || !mayBeLost(now)) {
                return now.instant();
            }
            if (scheduler.since(startNanos).compareTo(PATIENCE) >= 0) {
                throw refusal(now, verdict);
            }
            scheduler.sleep(POLL);
        }
    }

    /** Throws {@code unavailable} unless the instant proves right. */
    void require(TableState state, long instant) {
        if (!areRight(state, instant) && state.snapshots().floorKey(instant) instanceof Long snapshot) {
            Verdict verdict = scheduler.idle(() -> await(state, snapshot, PATIENCE));
            if (!verdict.right) {
                throw refusal(state, verdict);
            }
        }
    }

    private static boolean mayBeLost(TableState state) {
        return state.following() instanceof Following following
                && !Following.lacksDeletes(state)
                && state.tail().log().sourceKey() != null
                && (state.header().level() < LevelRaised.FIRST_TO_KEEP_LOGGED_DELETES || following.comparedAt() == 0);
    }

    private Verdict await(TableState state, long snapshot, Duration patience) {
        CompletableFuture<Verdict> verdict = verdictOn(state, snapshot);
        return scheduler.awaitDone(verdict, patience.isPositive() ? patience : POLL)
                ? scheduler.await(verdict)
                : new Verdict(false, "It is still being compared with its source.", 0);
    }

    private synchronized CompletableFuture<Verdict> verdictOn(TableState state, long snapshot) {
        bySnapshot.headMap(state.snapshots().firstKey()).clear();
        CompletableFuture<Verdict> verdict = bySnapshot.get(snapshot);
        if (verdict == null
                || verdict.isCompletedExceptionally()
                || (verdict.isDone()
                        && !verdict.resultNow().right
                        && scheduler.since(verdict.resultNow().dueNanos).isPositive())) {
            verdict = scheduler.forAll(() -> scheduler.fork(() -> compare(state, snapshot)));
            bySnapshot.put(snapshot, verdict);
        }
        return verdict;
    }

    private Verdict compare(TableState state, long snapshot) {
        Long next = state.snapshots().higherKey(snapshot);
        Optional<Boolean> wrong;
        try {
            wrong = differs.apply(next == null ? state.instant() : next - 1);
        } catch (TidemarkException e) {
            return unproven("It cannot be compared with its source. " + e.getMessage(), LIFE_OF_A_FAILURE);
        }
        if (wrong.isEmpty()) {
            return unproven("Its source no longer has this snapshot to compare it with.", LIFE_OF_A_FAILURE);
        }
        if (wrong.get()) {
            return unproven("This snapshot differs from its source. The table is being mended.", LIFE_OF_A_DIFFERENCE);
        }
        if (next == null) {
            rightFrom.accumulateAndGet(snapshot, Math::min);
        }
        return new Verdict(true, "", 0);
    }

    private Verdict unproven(String problem, Duration life) {
        return new Verdict(false, problem, scheduler.nanoTime() + life.toNanos());
    }

    private static TidemarkException refusal(TableState state, Verdict verdict) {
        return ErrorCode.UNAVAILABLE.error(
                "An earlier release may have lost deletes of table '" + state.name() + "'. " + verdict.problem);
    }
}
