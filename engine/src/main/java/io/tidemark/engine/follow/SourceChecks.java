package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.SnapshotsDoubted;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a followed table with its source in the background, and has it mended. A table that stays as it is costs nothing. */
final class SourceChecks {
    private static final Logger LOG = LoggerFactory.getLogger(SourceChecks.class);
    private static final Duration SHORTEST_PAUSE = Duration.ofMinutes(10);
    private static final Duration LONGEST_WAIT_FOR_A_BUILD = Duration.ofHours(1);
    private static final Duration LONGEST_WAIT_FOR_SETTLING = Duration.ofSeconds(10);
    private static final Duration FIRST_PAUSE_AFTER_A_FAILURE = Duration.ofSeconds(2);
    /** A pause is this many times as long as the comparison before it. */
    private static final int RESTING_FACTOR = 200;

    /** After this much work on earlier snapshots comes a pause. */
    private static final Duration LONGEST_WORK_ON_HISTORY = Duration.ofMinutes(10);

    /** A larger table waits for workers. */
    private static final int MOST_FILES_ON_A_SERVER = 20_000;

    private static final int MOST_TASKS_ON_A_SERVER = 16;
    private static final long NONE = -1;

    private final Term term;
    private final Consumer<Findings> mend;
    private final AtomicBoolean running = new AtomicBoolean();
    private final AtomicLong doubted = new AtomicLong(NONE);
    private final PassingOver passing;
    /** A new difference does not wait for a pause that the earlier snapshots have caused. */
    private volatile boolean newlyDoubted;

    private volatile long dueNanos;
    private volatile long retryNanos;

    private long historyComparedFrom = Long.MAX_VALUE;
    private Duration pauseAfterFailure = FIRST_PAUSE_AFTER_A_FAILURE;
    private Duration workOnHistory = Duration.ZERO;
    /** What it takes to see the difference that put snapshots in doubt. An earlier term's may have been of any kind. */
    private SourceComparison.Depth depthOfDoubts = SourceComparison.Depth.FOOTERS;

    /** @param mend returns once the table has been mended */
    SourceChecks(Term term, Consumer<Findings> mend) {
        this.term = term;
        this.mend = mend;
        this.passing = new PassingOver(term.node().store(), term.scheduler(), () -> LONGEST_WORK_ON_HISTORY);
        this.retryNanos = term.scheduler().nanoTime();
        beginFirstPause();
    }

    /** Again after a take-in, which may outlast it. A comparison that began then would hold up the first build. */
    void beginFirstPause() {
        // A server begins many terms at once, so their first comparisons are spread.
        long seconds = SHORTEST_PAUSE.toSeconds();
        dueNanos = term.scheduler().nanoTime()
                + Duration.ofSeconds(
                                seconds / 2 + Math.floorMod(term.state().id().hashCode(), seconds))
                        .toNanos();
    }

    /** A verification has found a difference at this instant. */
    void doubt(long instant) {
        if (doubted.getAndAccumulate(instant, Math::max) == NONE) {
            newlyDoubted = true;
        }
    }

    /** Each is read again once it has been compared, and expires if it differs or cannot be. */
    void doubtAllFollowed() {
        doubtThrough(term.state().snapshots().lastKey(), new Findings());
    }

    boolean isRunning() {
        return running.get();
    }

    boolean isDue() {
        return !running.get() && isDue(term.state());
    }

    /** For a table that has just reached this head. */
    void startIfDue(SourceHead head) {
        TableState state = term.state();
        // It holds the head, and so does not queue: the next poll comes back for it. Reads may be waiting for a doubt
        // to be cleared.
        boolean inDoubt = doubted.get() != NONE || doubtedThrough(state) > 0;
        if (isDue(state)
                && (inDoubt || term.queues().of(RoundQueues.Kind.COMPARISON).hasRoom())
                && (isSmall(state) || comparisonOf(state).hasWorkers())
                && running.compareAndSet(false, true)) {
            (inDoubt ? term.lifetime() : term.rounds(RoundQueues.Kind.COMPARISON)).after(Duration.ZERO, () -> {
                long startNanos = term.scheduler().nanoTime();
                if (!term.lifetime()
                        .attempt("Comparing table " + state.name() + " with its source", () -> check(head, state))) {
                    retryNanos = term.scheduler().nanoTime()
                            + pauseAfterFailure
                                    .plus(term.scheduler().since(startNanos))
                                    .toNanos();
                    pauseAfterFailure = Collections.min(List.of(SHORTEST_PAUSE, pauseAfterFailure.multipliedBy(2)));
                }
                running.set(false);
            });
        }
    }

    /**
     * Whether the table may rest. A small one's terms are shorter than any pause, so it is compared once in each retention. A large
     * one stays awake through the pause.
     */
    boolean allowRest() {
        TableState state = term.state();
        long now = term.scheduler().nanoTime();
        if (isSmall(state) && hasChanged(state) && recordedIn(state) < state.horizon()) {
            dueNanos = now;
            return false;
        }
        return !running.get()
                && doubted.get() == NONE
                && !doubtsHistory(state)
                && doubtedThrough(state) == 0
                && (isSmall(state) || (!hasChanged(state) && now - dueNanos >= 0));
    }

    private boolean hasChanged(TableState state) {
        return state.snapshots().lastKey() > recordedIn(state);
    }

    private boolean isDue(TableState state) {
        long now = term.scheduler().nanoTime();
        long delay = keepsWorkersBusy(state) ? LONGEST_WAIT_FOR_A_BUILD.toNanos() : 0;
        return (newlyDoubted || now - retryNanos >= 0)
                && (doubted.get() != NONE
                        || doubtsHistory(state)
                        || doubtedThrough(state) > 0
                        || (hasChanged(state) && now - dueNanos >= delay));
    }

    /** A long read may be a verification, which makes the same comparison. */
    private boolean keepsWorkersBusy(TableState state) {
        return state.indexes().values().stream().anyMatch(Index::building)
                || (!isSmall(state) && state.pins().values().stream().anyMatch(pin -> pin.kind() == Pin.Kind.LEASED));
    }

    /** Release 0.4.0 believed writers' counts, and recorded no comparison. */
    private static boolean doubtsHistory(TableState state) {
        return recordedIn(state) == 0;
    }

    private boolean isSmall(TableState state) {
        return state.files().live().files() <= MOST_FILES_ON_A_SERVER
                && state.files().live().rows()
                        <= MOST_TASKS_ON_A_SERVER * term.settings().taskRows();
    }

    private void check(SourceHead head, TableState state) {
        long startNanos = term.scheduler().nanoTime();
        newlyDoubted = false;
        long doubt = doubted.get();
        SourceComparison.Depth depth = doubt == NONE ? SourceComparison.Depth.DELETES : SourceComparison.Depth.FOOTERS;
        Findings latest = compare(state, head, state.instant(), depth)
                .orElseThrow(() -> ErrorCode.REFUSED.error("The source has expired the snapshot"));
        Duration pause = Collections.max(
                List.of(SHORTEST_PAUSE, term.scheduler().since(startNanos).multipliedBy(RESTING_FACTOR)));
        if (!latest.same()) {
            report(state.instant(), latest);
            // If this term ends between the mending and the expiry, the next one looks at the history.
            doubtThrough(Following.PENDING, latest);
            mend.accept(latest);
            TableState mended = term.state();
            long wrongId = state.snapshots().lastEntry().getValue().id();
            new Unconfirmed(snapshot -> snapshot.id() == wrongId && snapshot.instant() <= state.instant(), mended)
                    .expire(term);
        } else {
            if (doubt >= state.horizon() && doubt < state.snapshots().lastKey() && !Following.hasLost(state, doubt)) {
                expireIfWrong(head, doubt, depth, false, state.snapshots().lastKey() - 1);
            }
            if (doubtsHistory(state)) {
                checkHistory(head, state);
            }
        }
        term.record(new SourceCompared(state.instant()));
        doubted.compareAndSet(doubt, NONE);
        dueNanos = term.scheduler().nanoTime() + pause.toNanos();
        if (doubtedThrough(term.state()) > 0) {
            clearDoubts();
        }
        pauseAfterFailure = FIRST_PAUSE_AFTER_A_FAILURE;
    }

    /** Snapshots share their manifests and files, and so their faults. */
    private void doubtThrough(long instant, Findings difference) {
        long already = doubtedThrough(term.state());
        if (!difference.replaced().isEmpty()) {
            depthOfDoubts = SourceComparison.Depth.FOOTERS;
        } else if (already == 0) {
            depthOfDoubts = SourceComparison.Depth.DELETES;
        }
        term.record(new SnapshotsDoubted(Math.max(instant, already)));
    }

    /** Newest first. Each snapshot can be read again, or expires, by its own comparison. */
    private void clearDoubts() {
        passing.end();
        long startNanos = term.scheduler().nanoTime();
        TableState state = term.state();
        SourceHead head = term.node()
                .sources()
                .look(Objects.requireNonNull(state.following()).source())
                .seenBy(state);
        long through = Math.min(doubtedThrough(state), state.snapshots().lastKey() - 1);
        for (long snapshot : state.snapshots().headMap(through, true).descendingKeySet()) {
            long end = Objects.requireNonNull(state.snapshots().higherKey(snapshot)) - 1;
            if (end >= term.state().horizon() && !Following.hasLost(term.state(), end)) {
                term.record(new SnapshotsDoubted(snapshot));
                if (term.scheduler().since(startNanos).compareTo(LONGEST_WORK_ON_HISTORY) > 0) {
                    retryNanos = term.scheduler().nanoTime() + SHORTEST_PAUSE.toNanos();
                    return;
                }
                passing.tryFirst(snapshot, () -> expireIfWrong(head, end, depthOfDoubts, true, snapshot))
                        .ifPresent(failure -> giveUp(head, state, end, failure));
            }
        }
        passing.keepOnly(Set.of());
        term.record(new SnapshotsDoubted(0));
    }

    private void giveUp(SourceHead head, TableState state, long instant, TidemarkException failure) {
        // This throws if the whole source has become unreadable, which says nothing about one snapshot.
        compare(state, head, state.instant(), SourceComparison.Depth.DELETES);
        passing.confirm();
        LOG.warn(
                "Table {} cannot be compared with its source at instant {}, which expires. {}",
                state.name(),
                instant,
                failure.getMessage());
        expire(instant);
    }

    /** Newest first. */
    private void checkHistory(SourceHead head, TableState state) {

        long from = Math.min(historyComparedFrom, state.snapshots().lastKey());
        while (from > term.state().horizon() && term.state().snapshots().lowerKey(from) instanceof Long earlier) {
            if (workOnHistory.compareTo(LONGEST_WORK_ON_HISTORY) > 0) {
                term.record(new SnapshotsDoubted(Math.max(from - 1, doubtedThrough(state))));
                break;
            }
            long startNanos = term.scheduler().nanoTime();
            try {
                expireIfWrong(head, from - 1, SourceComparison.Depth.DELETES, true, earlier);
            } catch (TidemarkException e) {
                if (Mirror.mayLast(e)) {
                    workOnHistory = workOnHistory.plus(pauseAfterFailure);
                }
                throw e;
            }
            workOnHistory = workOnHistory.plus(term.scheduler().since(startNanos));
            from = earlier;
            historyComparedFrom = from;
        }
        historyComparedFrom = Long.MAX_VALUE;
        workOnHistory = Duration.ZERO;
    }

    /**
     * @param alsoIfUnknown the source may have expired the snapshot, and then nothing can show that the instant is right
     * @param uncomparedThrough a difference puts the snapshots up to this instant in doubt
     */
    private void expireIfWrong(
            SourceHead head,
            long instant,
            SourceComparison.Depth depth,
            boolean alsoIfUnknown,
            long uncomparedThrough) {
        Optional<Findings> found = compare(term.state(), head, instant, depth);
        found.filter(findings -> !findings.same()).ifPresent(findings -> {
            report(instant, findings);
            doubtThrough(uncomparedThrough, findings);
        });
        if (found.map(findings -> !findings.same()).orElse(alsoIfUnknown)) {
            expire(instant);
        }
    }

    private void expire(long instant) {
        expire(Stream.ofNullable(term.state().snapshots().floorKey(instant)).collect(Collectors.toSet()));
    }

    void expire(Set<Long> snapshots) {
        new Unconfirmed(snapshot -> snapshots.contains(snapshot.instant()), term.state()).expire(term);
    }

    /** An instant differs from the source, or is in doubt and cannot be compared. */
    static final class Unconfirmed extends ExpiryProof {
        private Unconfirmed(Predicate<Snapshot> wrong, TableState state) {
            super(snapshotsThat(wrong.negate(), state), state);
        }
    }

    private void report(long instant, Findings findings) {
        term.node().metrics().counter(Follower.DIFFERENCES).increment();
        LOG.warn(
                "Table {} differs from its source at instant {}, which expires. {}",
                term.state().name(),
                instant,
                String.join(". ", findings.problems()));
    }

    private Optional<Findings> compare(TableState state, SourceHead head, long instant, SourceComparison.Depth depth) {
        if (!SourceComparison.needsPin(state, term.settings())) {
            return comparisonOf(state).compare(head, instant, depth);
        }
        if (!isSmall(state)) {
            // Each file that the tail may reach would have its keys read twice.
            var _ = term.awaitCondition(
                    LONGEST_WAIT_FOR_SETTLING, () -> !term.state().tail().unsettledBy(instant));
        }
        try (Job job = Job.pinned(term, Pin.Kind.READ, Duration.ZERO)) {
            if (!Following.isInDoubt(job.snapshot(), instant)
                    || instant < job.snapshot().horizon()) {
                job.snapshot().checkReadable(instant);
            }
            return comparisonOf(job.snapshot()).compare(head, instant, depth);
        }
    }

    private SourceComparison comparisonOf(TableState state) {
        return new SourceComparison(term.node(), term.board(), term.lifetime(), state);
    }

    private static long doubtedThrough(TableState state) {
        return Objects.requireNonNull(state.following()).doubtedThrough();
    }

    private static long recordedIn(TableState state) {
        return Objects.requireNonNull(state.following()).comparedAt();
    }
}
