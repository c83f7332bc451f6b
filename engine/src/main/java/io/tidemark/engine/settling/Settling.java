package io.tidemark.engine.settling;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.RoundGaps;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.verify.DuplicateReport;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the tail's keys into deletes of rows, a round at a time. Through a record-key index a round costs what its keys
 * touch, so it comes every few seconds. Without one it reads every key of the table, so it is rare.
 */
public final class Settling {
    private static final Logger LOG = LoggerFactory.getLogger(Settling.class);

    /** Fewer keys and commits are no burden to readers, so they wait for the table's upkeep. */
    private static final int SHARE_OF_TASK_ROWS_WORTH_A_ROUND = 128;

    private static final int COMMITS_WORTH_A_ROUND = 256;

    /** Tiny commits make a tail slow to load too. */
    private static final int LONG_TAIL_COMMITS = 2500;

    private static final int TASKS_OF_A_HUGE_TABLE = 256;

    private static final int ROUNDS_BEHIND = 3;

    private final Term term;
    private final UnreadableFiles unreadable;
    private final Rounds rounds;
    private final RoundGaps gaps;
    private final KeyIndexing keyIndexing;
    private final RangeOwners keepers;
    private final AtomicInteger requests = new AtomicInteger();
    /** See {@link RoundSteps}. */
    private final Set<Long> unfit = ConcurrentHashMap.newKeySet();

    private volatile long lastRoundNanos;

    /** A round is lost with its term. So the first is half as large for each term that finished none, and a success doubles the next. */
    private volatile long provenKeys;

    /** Whether rounds have been lost, so that even one that somebody waits for starts small. */
    private final boolean wary;

    public Settling(Term term, UnreadableFiles unreadable, KeyIndexing keyIndexing, RoundGaps gaps) {
        this.gaps = gaps;
        this.term = term;
        this.unreadable = unreadable;
        this.keyIndexing = keyIndexing;
        this.keepers = new RangeOwners(term);
        this.lastRoundNanos = term.scheduler().nanoTime();
        this.rounds = new Rounds(term, Duration.ZERO);
        long halvings = termsWithNoRound(term.state(), term.settings());
        long usual = 2 * term.settings().taskRows();
        this.wary = halvings > 0;
        this.provenKeys =
                wary ? Math.max(1, Math.min(usual, unsettledKeys(term.state().tail())) >> halvings) : usual;
    }

    /** Only a term that had a burdensome tail is sure to have tried. */
    private static long termsWithNoRound(TableState state, Settings settings) {
        DeleteLog log = state.tail().log();
        long lastRound = log.runs().isEmpty() ? 0 : log.runs().lastKey();
        long burden = Math.min(mostKeysToWait(settings), settings.taskRows() / SHARE_OF_TASK_ROWS_WORTH_A_ROUND);
        long keys = 0;
        for (TailCommit commit : state.tail().between(log.through(), Long.MAX_VALUE)) {
            keys += commit.keyCount();
            if (keys >= burden) {
                long fences = state.history().tailMap(Math.max(lastRound, commit.instant()), false).values().stream()
                        .filter(event -> event.kind() == Event.Kind.FENCE || event.kind() == Event.Kind.RESTORE)
                        .limit(Long.SIZE)
                        .count();
                return Math.max(0, fences - 1);
            }
        }
        return 0;
    }

    /** Whether the tail holds more than its rounds should leave, or is half way to turning readers away. */
    public static boolean isBehind(TableState state, Settings settings) {
        long usual = IndexShare.usable(state) == null || aBuildIsEnding(state, settings)
                ? ROUNDS_BEHIND * settings.settleKeys()
                : Math.ceilDiv(settings.settleKeys(), 4);
        Tail tail = state.tail();
        // No hurry shortens what is kept for a file that cannot be read.
        boolean whole = tail.log().behind().isEmpty();
        long keys = whole ? tail.keyCount() : unsettledKeys(tail);
        int commits = whole
                ? tail.commits().size()
                : tail.between(tail.log().through(), Long.MAX_VALUE).size();
        return keys >= Math.min(usual, mostKeysToWait(settings)) || commits >= ROUNDS_BEHIND * LONG_TAIL_COMMITS;
    }

    private static long mostKeysToWait(Settings settings) {
        return settings.tailHeapKeys() / 2;
    }

    private static long longestIndexedRound(Settings settings) {
        return Math.ceilDiv(settings.settleKeys() * 2, 5);
    }

    /** Whether a round reads little beside its own keys. */
    public boolean quick() {
        TableState state = term.state();
        Index index = indexIn(state);
        long sifted = index == null
                ? state.files().stored().rows()
                : index.coverage().debt().stream()
                        .map(state::file)
                        .filter(Objects::nonNull)
                        .mapToLong(DataFile::rows)
                        .sum();
        return sifted <= term.settings().taskRows()
                || sifted / term.settings().settleRowsPerKey() < state.tail().keyCount();
    }

    /** Whether the tail is worth a round. */
    private boolean due() {
        TableState state = term.state();
        Tail tail = state.tail();
        Settings settings = term.settings();
        if (!tail.unsettledBy(Long.MAX_VALUE)) {
            return false;
        }
        long keys = unsettledKeys(tail);
        int commits = tail.between(tail.log().through(), Long.MAX_VALUE).size();
        if (keys > Math.min(mostKeysToWait(settings), 2 * settings.settleKeys())) {
            return true;
        }
        if (aBuildIsEnding(state, settings) && !isBehind(state, settings)) {
            return false;
        }
        if (DuplicateReport.awaitsSettling(state)) {
            return true;
        }
        if (quick()) {
            return keys >= settings.taskRows() / SHARE_OF_TASK_ROWS_WORTH_A_ROUND || commits >= COMMITS_WORTH_A_ROUND;
        }
        // An index that is on its way will make the round cheap, and the round would slow its build.
        return !indexIsComing(state) && (keys >= settings.settleKeys() || commits >= LONG_TAIL_COMMITS);
    }

    public void start() {
        term.whenever(
                "Settling table " + term.state().name(),
                () -> term.state().tail().unsettledBy(Long.MAX_VALUE),
                interval(),
                this::keepUp);
    }

    /** A backlog is worked off with no pause. */
    private void keepUp() {
        boolean again;
        do {
            again = rounds.call(() -> due()
                    && roundUnlessIndexing()
                    && unsettledKeys(term.state().tail())
                            > Math.min(keysThatNeedNoPause(), mostKeysToWait(term.settings())));
        } while (again);
    }

    private long keysThatNeedNoPause() {
        long most = mostKeys(Effort.BACKGROUND);
        return quick() ? Math.min(most, term.settings().taskRows() / 2) : most;
    }

    /** A short round is soon done, and a takeover wastes little. One that reads the whole table had better be long. */
    private long mostKeys(Effort effort) {
        TableState state = term.state();
        Settings settings = term.settings();
        long sure = effort == Effort.BACKGROUND || wary ? provenKeys : Long.MAX_VALUE;
        if (indexIn(state) != null) {
            return Math.min(sure, longestIndexedRound(settings));
        }
        long worthTheReading = state.files().stored().rows() / settings.settleRowsPerKey();
        return Math.min(Math.max(sure, worthTheReading), settings.settleKeys() * 3 / 2);
    }

    /** Keys that are only kept for a file that lags do not count. */
    private static long unsettledKeys(Tail tail) {
        return tail.between(tail.log().through(), Long.MAX_VALUE).stream()
                .mapToLong(TailCommit::keyCount)
                .sum();
    }

    /** For the table's upkeep: settles what has not been worth a round, and tries the files that are behind. */
    public void tidy() {
        rounds.run(() -> {
            TableState state = term.state();
            boolean wanted = state.tail().unsettledBy(Long.MAX_VALUE) || lags(state);
            double size = (double) state.files().live().rows()
                    / (TASKS_OF_A_HUGE_TABLE * term.settings().taskRows());
            // However few its keys, a round with no index reads those of the whole table, so a huge one has fewer.
            boolean rested = size <= 1
                    || term.scheduler().since(lastRoundNanos).toMillis()
                            >= size * term.settings().upkeepMillis();
            if (wanted && (quick() || (rested && !indexIsComing(state)))) {
                roundUnlessIndexing();
            }
        });
    }

    /** Settles every file that can be read through an instant, in as many rounds as that takes. */
    public void catchUp(long instant) {
        if (term.state().tail().unsettledBy(instant) || lags(term.state())) {
            requests.incrementAndGet();
            try {
                rounds.run(() -> {
                    for (boolean first = lags(term.state());
                            first || term.state().tail().unsettledBy(instant);
                            first = false) {
                        round(Effort.REQUESTED);
                    }
                });
            } finally {
                requests.decrementAndGet();
            }
        }
    }

    private Duration interval() {
        return Duration.ofMillis(term.settings().settleMillis());
    }

    /** Whether a file has yet to meet commits that the others are settled past. */
    private static boolean lags(TableState state) {
        return !state.tail().between(0, state.tail().log().through()).isEmpty();
    }

    private static boolean indexIsComing(TableState state) {
        return IndexShare.usable(state) == null
                && IndexShare.forTail(state).anyMatch(index -> index.building() && index.maxRowsPerSecond() == 0);
    }

    /** The first round through a new index reads all of it, and would take the cores from a build that ran beside it. */
    private static boolean aBuildIsEnding(TableState state, Settings settings) {
        return IndexShare.usable(state) instanceof Index key
                && key.backfill().rowsSorted() > settings.taskRows()
                && state.indexes().values().stream()
                        .anyMatch(other -> other.building()
                                && other.maxRowsPerSecond() == 0
                                && (key.building() || other.id() < key.outcome())
                                && !other.backfill().finished()
                                && other.backfill().rowsSorted()
                                        > key.backfill().rowsSorted() / 2);
    }

    private boolean roundUnlessIndexing() {
        if (keyIndexing.begin()) {
            return false;
        }
        // The rounds of a backlog follow each other with no pause, so a request that waits for its turn may get none.
        round(requests.get() > 0 ? Effort.REQUESTED : Effort.BACKGROUND);
        return true;
    }

    private void round(Effort effort) {

        while (!term.awaitCondition(interval(), () -> !term.board().workers().isEmpty())) {
            LOG.debug("Settling waits for a worker");
        }
        lastRoundNanos = term.scheduler().nanoTime();
        gaps.round(
                effort,
                () -> unreadable.passOver(() -> {
                    boolean done;
                    do {
                        done = attempt(effort);
                    } while (!done);
                }));
    }

    /** Returns false if it gave up reading the table's keys, because an index has come that makes this needless. */
    private boolean attempt(Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.LOG, effort.patience())) {
            OptionalLong settled = RoundSteps.settle(
                    term, job, keepers, unfit, job.snapshot(), mostKeys(effort), file -> !unreadable.has(file));
            settled.ifPresent(keys -> provenKeys = Math.max(provenKeys, 2 * keys));
            return settled.isPresent();
        }
    }

    private @Nullable Index indexIn(TableState state) {
        return IndexShare.usable(state, index -> !unfit.contains(index.id()));
    }
}
