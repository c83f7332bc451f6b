package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.cleanup.StagedTables;
import io.tidemark.engine.job.CatalogQueue;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.health.StoreTrouble;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.FollowingTroubled;
import io.tidemark.timeline.change.PathsSpelled;
import io.tidemark.timeline.change.SchemaFollowed;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.change.SourceNoted;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a followed table up with its source, by itself and whenever a read asks. It runs on the table's sequencer. */
public final class Follower {
    /** Counts the snapshots that were compared with the whole table, and not only with the one before. */
    public static final String FULL_COMPARISONS = "tidemark.follow.full.comparisons";

    /** Counts the instants that a background comparison has found to differ from the source. */
    public static final String DIFFERENCES = "tidemark.follow.differences";

    /** How long a read waits while the follower makes no progress. */
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** A read may find that the source has become busy, so the time of the next poll is worked out again this often. */
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(2);

    /** A look that fails has been repeated by the catalog's client, and then once more as a whole. */
    private static final int GAPS_AFTER_A_FAILED_LOOK = 5;

    private static final Duration LONGEST_WAIT_FOR_A_WORKER = Duration.ofSeconds(10);
    private static final Duration PAUSE_WHILE_STUCK = Duration.ofSeconds(5);
    private static final Duration WAIT_FOR_COLUMNS = Duration.ofSeconds(5);

    /** A record of the table's own, such as a rise of its level, may give the follower work though the source has not changed. */
    private static final Duration LONGEST_GAP_OF_RUNS = Duration.ofMinutes(1);

    private static final int ATTEMPTS = 3;
    private static final Duration LONGEST_RACE_WITH_A_CLEANUP = Duration.ofMinutes(1);
    private static final int MOST_WAITS = 1024;

    /** A snapshot that could not be followed. Trying again may mean reading the whole list of files, so it is paced. */
    private record Stuck(long snapshotId, TidemarkException error, long sinceNanos, Duration cost) {}

    /** What a run ended with. The head itself would keep the source's whole history in memory. */
    private record Reached(String mark, long instant, long sinceNanos) {}

    private record Retake(Set<Long> fileIds, AtomicBoolean done) {}

    private final Term term;
    private final SharedRuns<SourceHead> runs;
    private final SourceChecks checks;
    private final ReusedNames reusedNames;
    private final OutdatedSnapshots outdated;
    private final ReadsAhead reads;
    private final WayToSource way;
    private final FileRoom room;
    private final CommitFrequency frequency;
    private final BooleanSupplier hasName;
    private final AtomicBoolean started = new AtomicBoolean();
    private volatile @Nullable FollowingBegun beginning;
    private @Nullable CompletableFuture<List<TableState>> rivalsAhead;
    private @Nullable Mirror mirrorIfMade;
    private @Nullable Stuck stuck;

    /** The runs that callers of {@link #goOnCatchingUp} will come back for, the oldest first. */
    private final SequencedMap<String, CompletableFuture<SourceHead>> waits = new LinkedHashMap<>();

    private volatile long progressNanos;
    private volatile long caughtUpNanos;

    /** Where the last run that succeeded has ended. */
    private volatile long reachedInstant;

    private final AtomicInteger retakesWanted = new AtomicInteger();
    private final Queue<Retake> withLostDeletes = new ConcurrentLinkedQueue<>();
    /** A repair or a first waiting read may change the outcome of a try that got stuck. */
    private final AtomicBoolean retryAtOnce = new AtomicBoolean();

    private volatile @Nullable Long askedNanos;
    private volatile long polledNanos;
    private volatile boolean lookFailed;
    private volatile boolean unnamed;
    private volatile boolean stopped;

    /** Null if the last run failed. */
    private volatile @Nullable Reached reached;

    private volatile @Nullable Findings toMend;
    private final AtomicReference<@Nullable Set<Long>> toBindAgain = new AtomicReference<>();

    /** @param hasName a table whose creation was cut short is nobody's, and follows nothing by itself */
    public Follower(Term term, FileRoom room, BooleanSupplier hasName, WayToSource.OtherServers others) {
        this.hasName = hasName;
        this.way = new WayToSource(term, others);
        this.frequency = new CommitFrequency(
                term.scheduler(), term.settings(), term.state().following() == null ? TableState.UNBORN : term.state());
        this.room = room;
        this.reusedNames = new ReusedNames(term);
        this.outdated = new OutdatedSnapshots(term);
        this.term = term;
        this.reads = new ReadsAhead(term, head -> mirror().readAhead(head));
        this.runs = new SharedRuns<>(term.scheduler(), this::run);
        this.checks = new SourceChecks(term, this::mend);
        this.caughtUpNanos = term.scheduler().nanoTime();

        this.progressNanos = caughtUpNanos - PATIENCE.toNanos();
        this.polledNanos = caughtUpNanos - Sources.GAP_WHILE_IDLE.toNanos();
    }

    /** Does nothing for a table of our own. */
    public void start() {
        if (term.state().following() != null && started.compareAndSet(false, true)) {
            term.lostFiles().explainWith(this::expireIfRemoved);

            term.lifetime()
                    .timedBy((delay, poll) -> catalog().after(delay, poll))
                    .repeat(
                            "Following the source of table " + term.state().name(),
                            () -> Duration.ofMillis(
                                    Math.clamp(untilNextPoll().toMillis() + 1, 1, LONGEST_SLEEP.toMillis())),
                            this::pollIfDue);
        }
    }

    /** A read's look counts as one. */
    private Duration untilNextPoll() {
        Duration usual = frequency.gapOfLooks();
        Duration paced = Collections.min(List.of(catalog().stretched(usual), Sources.GAP_WHILE_IDLE));
        return Collections.max(List.of(paced, usual.multipliedBy(lookFailed ? GAPS_AFTER_A_FAILED_LOOK : 1)))
                .minus(term.scheduler().since(polledNanos));
    }

    private CatalogQueue catalog() {
        return term.queues().of(following().source());
    }

    private void pollIfDue() {
        if (untilNextPoll().isPositive() || term.state().header().dropped()) {
            return;
        }
        polledNanos = term.scheduler().nanoTime();
        unnamed = !hasName.getAsBoolean();
        if (!unnamed && !isSeenUnchanged()) {
            term.scheduler().awaitDone(runs.nextHere(), Duration.ofDays(1));
        }
    }

    /** Spares a run that is likely to find nothing to do, so that the source's history need not be read or kept in memory for it. */
    private boolean isSeenUnchanged() {
        Sources sources = term.node().sources();
        boolean isIdle = frequency.gapOfLooks().equals(Sources.GAP_WHILE_IDLE);
        if (!(reached instanceof Reached last)
                || !(isIdle || sources.needsWholeLoad(following().source()))
                || checks.isDue()
                || (last.instant != term.state().instant()
                        && term.scheduler().since(last.sinceNanos).compareTo(LONGEST_GAP_OF_RUNS) > 0)) {
            return false;
        }
        long startNanos = term.scheduler().nanoTime();
        try {
            if (!sources.mark(following().source()).equals(last.mark)) {
                return false;
            }
        } catch (TidemarkException reportedByTheRun) {
            return false;
        }
        caughtUpNanos = startNanos;
        return true;
    }

    /** Whether nothing is left to do, and no commit is likely to come soon. It makes no request. */
    public boolean mayRest() {
        Duration quiet = frequency.quiet();
        boolean indexing = term.state().indexes().values().stream()
                .anyMatch(index -> !index.coverage().debt().isEmpty());
        return unnamed
                || (reached != null
                        && !frequency.isBusy()
                        && quiet.toMillis()
                                >= (indexing
                                        ? term.settings().upkeepMillis()
                                        : term.settings().idleMillis())
                        && checks.allowRest());
    }

    /** So that the first look at the resting table comes within one gap of this one. */
    public void lookBeforeResting() {
        if (!unnamed && lag().compareTo(LONGEST_SLEEP) > 0) {
            term.scheduler().awaitDone(runs.nextHere(), Duration.ofDays(1));
        }
    }

    /** Follows nothing more, and returns the mark of what the table has. No source has the mark of a table that is behind. */
    public Optional<String> stop() {
        stopped = true;
        term.scheduler().awaitDone(runs.next(), Duration.ofDays(1));
        return Optional.of(reached instanceof Reached last ? last.mark() : "behind")
                .filter(_ -> hasName.getAsBoolean());
    }

    /** How long ago the table was last known to have all of its source's commits. */
    public Duration lag() {
        return term.scheduler().since(caughtUpNanos);
    }

    /**
     * Returns once the table has every commit that the source acknowledged before this call. Throws {@code not_ready} if
     * the source holds something that cannot be honoured, and {@code refused} if it is away or time is up, since a
     * command that is {@code unavailable} would be repeated and lose its reason.
     */
    public SourceHead catchUp(Duration patience) {
        return awaitRun(runForARead(), patience);
    }

    /**
     * As {@link #catchUp}, for the commits before the first call with this name. Returns false if time is up while the follower makes
     * progress. The next call then waits for the same run, since a new one might never end in time.
     */
    public boolean goOnCatchingUp(String wait) {
        CompletableFuture<SourceHead> run;
        synchronized (waits) {
            run = waits.remove(wait);
        }
        Duration patience =
                run == null ? PATIENCE : PATIENCE.minus(term.scheduler().since(progressNanos));
        run = Objects.requireNonNullElseGet(run, this::runForARead);
        try {
            awaitRun(run, patience);
            return true;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.REFUSED
                    || run.isCompletedExceptionally()
                    || term.scheduler().since(progressNanos).compareTo(PATIENCE) >= 0) {
                throw e;
            }
        }
        synchronized (waits) {
            waits.put(wait, run);
            if (waits.size() > MOST_WAITS) {
                waits.pollFirstEntry();
            }
        }
        return false;
    }

    /** For a caller that has waited for a run. Where the log does not mark heads, it is none of the next run's. */
    public long instantReached() {
        long reachedBefore = reachedInstant;
        TableState state = term.state();
        return state.header().level() >= SourceHeads.LEVEL
                ? state.instant()
                : SourceHeads.latest(SourceHeads.knownThrough(state, reachedBefore));
    }

    private CompletableFuture<SourceHead> runForARead() {

        if (!isAwaited()) {
            retryAtOnce.set(true);
        }
        askedNanos = term.scheduler().nanoTime();
        return runs.next();
    }

    private boolean isAwaited() {
        return askedNanos instanceof Long asked && term.scheduler().since(asked).compareTo(Sources.GAP_WHILE_IDLE) < 0;
    }

    /** Returns once the table has a snapshot's files, and so can be indexed. */
    public void takeIn(FollowingBegun begun, Duration patience) {
        beginning = begun;
        CompletableFuture<SourceHead> run = runs.next();
        awaitDone(run, patience);
        term.scheduler().await(run);
    }

    /**
     * Runs a step once the table has the source's columns, without waiting for its files. If the source cannot tell in time, the known
     * columns serve, but a step that they refuse is {@code refused} and not {@code invalid}.
     */
    public long withCurrentColumns(LongSupplier step) {
        if (term.state().following() == null) {
            return step.getAsLong();
        }
        CompletableFuture<Boolean> current = term.scheduler().fork(this::awaitColumns);
        term.scheduler().awaitDone(current, WAIT_FOR_COLUMNS);
        boolean known = current.state() == Future.State.SUCCESS && current.resultNow();
        try {
            return step.getAsLong();
        } catch (TidemarkException e) {
            throw known || e.code() != ErrorCode.INVALID
                    ? e
                    : ErrorCode.REFUSED.error(behind("its columns may have changed. " + e.getMessage()), e);
        }
    }

    private boolean awaitColumns() {
        SourceHead head = term.node().sources().look(following().source()).seenBy(term.state());
        BooleanSupplier taken = () -> head.schema().equals(term.state().schema())
                && head.displacedIds().isEmpty();
        if (taken.getAsBoolean()) {
            return true;
        }
        CompletableFuture<SourceHead> run = runs.next();
        while (!term.scheduler().awaitDone(run, CHECK_INTERVAL)
                && term.lifetime().alive()) {
            if (taken.getAsBoolean()) {
                return true;
            }
        }
        return run.state() == Future.State.SUCCESS || taken.getAsBoolean();
    }

    private SourceHead awaitRun(Duration patience) {
        return awaitRun(runs.next(), patience);
    }

    private SourceHead awaitRun(CompletableFuture<SourceHead> run, Duration patience) {
        awaitDone(run, patience);
        // A deposed sequencer may agree with the source only because that has rolled back what its successor followed.
        term.confirmedState();
        return term.scheduler().await(run);
    }

    private void awaitDone(CompletableFuture<SourceHead> run, Duration patience) {
        Scheduler scheduler = term.scheduler();
        long startNanos = scheduler.nanoTime();
        long workedNanos = startNanos;
        while (!scheduler.awaitDone(run, CHECK_INTERVAL) && term.lifetime().alive()) {
            workedNanos = term.board().slots() > 0 ? scheduler.nanoTime() : workedNanos;
            if (scheduler.since(startNanos).compareTo(patience) > 0
                    || scheduler.since(workedNanos).compareTo(LONGEST_WAIT_FOR_A_WORKER) > 0) {
                throw ErrorCode.REFUSED.error(behind(whyLate()));
            }
        }
    }

    private String whyLate() {
        return term.node().store().health().troubles().stream()
                .filter(StoreTrouble::crippling)
                .map(StoreTrouble::withoutObjects)
                .findFirst()
                .orElseGet(() -> term.board().slots() == 0
                        ? "no worker is running"
                        : "it is " + lag().toSeconds()
                                + " s behind, and is still waiting for the catalog or reading what changed");
    }

    /**
     * A data file could not be read. If the source has removed it by now, and it is gone for good or has other types, the instants that had it expire. So do those of
     * all snapshots that the source has expired, since a task names only one of the files that it misses.
     */
    public void expireIfRemoved(String location) {
        // A reader may have seen the file in a record whose put this sequencer is still waiting for.
        if (term.confirmedState().retainedLives(location).findAny().isEmpty()) {
            return;
        }
        SourceHead head = awaitRun(PATIENCE);
        new RemovalInquiry(term.node(), term.state()).prove(location, head).ifPresent(proof -> proof.expire(term));
    }

    /** Takes in afresh, with the source's deletes, the files that were restored or touched and have no digest. */
    public void retakeChangedFiles(Duration patience) {
        retakesWanted.incrementAndGet();
        retryAtOnce.set(true);
        catchUp(patience);
    }

    /** The table need not wait for the pause after a try that lacked the zone. */
    public void nameZone(String zone) {
        term.record(TableAltered.noting(HeaderNote.PARTITION_ZONE, zone));
        retryAtOnce.set(true);
        var unused = runs.next();
    }

    /** Takes in afresh the files whose dead rows are no longer known. All earlier snapshots expire. */
    public void retake(Set<Long> fileIds) {
        Retake retake = new Retake(fileIds, new AtomicBoolean());
        withLostDeletes.add(retake);
        retryAtOnce.set(true);
        try {
            term.scheduler().await(runs.next());
        } finally {
            // After a failure the lost object may be restored, and then nothing needs to expire.
            withLostDeletes.remove(retake);
            retryAtOnce.set(true);
        }
    }

    /** Returns once these files have the values that the source gives them. For one caller at a time. */
    public void bindAgain(Set<Long> fileIds) {
        toBindAgain.set(fileIds);
        retryAtOnce.set(true);
        try {
            catchUp(Duration.ofDays(1));
        } finally {
            toBindAgain.set(null);
            retryAtOnce.set(true);
        }
    }

    /** See {@link GivenNames#giveToARead}. */
    public boolean giveNames(Map<Long, String> wanted) {
        return reads.giveNames(wanted);
    }

    /** Returns once all that the follower had begun has been recorded or has failed. */
    public void awaitRound(Duration patience) {
        awaitDone(runs.next(), patience);
    }

    /** For earlier snapshots, by their instants, that may differ from the source. */
    public void expireUnconfirmed(Set<Long> snapshots) {
        checks.expire(snapshots);
    }

    /** A verification has found that this instant differs from the source. */
    public void doubt(long instant) {
        checks.doubt(instant);
        var unused = runs.next();
    }

    /** Reads of the latest wait for it, or get its error. */
    private void mend(Findings findings) {
        toMend = findings;
        term.scheduler().await(runs.next());
    }

    private SourceHead run() {
        if (stopped) {
            throw Term.ended();
        }

        Reached outcome = null;
        try {
            SourceHead head = followAndReport();
            outcome = new Reached(
                    head.mark(), term.state().instant(), term.scheduler().nanoTime());
            reachedInstant = outcome.instant();
            return head;
        } finally {
            frequency.note(term.state());
            reached = outcome;
            polledNanos = term.scheduler().nanoTime();
        }
    }

    /** Writes all that comes before a table's first snapshot in one slot, and looks at the source meanwhile. */
    private Supplier<SourceHead> begin() {
        FollowingBegun begun = Objects.requireNonNull(beginning);
        CompletableFuture<SourceHead> look =
                term.scheduler().fork(() -> term.node().sources().look(begun.source()));
        rivalsAhead = term.scheduler().fork(this::findRivals);
        term.recordTogether(List.of(
                begun,
                new PathsSpelled(Map.of(), null),
                new SourceCompared(term.state().instant())));
        start();
        return () -> term.scheduler().await(look).seenBy(term.state());
    }

    /** The other tables that were made for this name. The first try has listed them already. */
    private List<TableState> rivals() {
        CompletableFuture<List<TableState>> ahead = rivalsAhead;
        rivalsAhead = null;
        return ahead == null ? findRivals() : term.scheduler().await(ahead);
    }

    private List<TableState> findRivals() {
        return new StagedTables(term.node().store(), term.scheduler())
                .rivalsOf(term.state())
                .toList();
    }

    private SourceHead followAndReport() {
        long startNanos = term.scheduler().nanoTime();
        Optional<SourceHead> earlier = reads.keptHead();
        Supplier<SourceHead> firstLook = term.state().following() == null ? begin() : this::look;
        try {
            SourceHead found = firstLook.get();
            earlier.ifPresent(kept -> mirror().keepNames(kept, found));
            SourceHead head = reachCurrent(found);
            report(null);
            caughtUpNanos = startNanos;
            checks.startIfDue(head);
            return head;
        } catch (TidemarkException e) {
            if (!term.lifetime().alive()) {
                throw Term.ended();
            }
            report(e.getMessage());
            if (e.code() == ErrorCode.TOO_LARGE && following().position() == null) {
                throw e;
            }
            throw (Mirror.mayLast(e) ? ErrorCode.NOT_READY : ErrorCode.REFUSED).error(behind(e.getMessage()), e);
        } catch (RuntimeException bug) {
            LOG.error("Following {} failed", following().source(), bug);
            report(bug.toString());
            throw bug;
        }
    }

    private SourceHead withExactPaths(Mirror mirror, SourceHead head) {
        SourceHead exact = head.withExactPaths(term.state().header().level()).orElseThrow();
        SourceSnapshot position = Objects.requireNonNull(following().position());

        try {
            mirror.spellings().respell(head, exact, head.stillHas(position) ? position : head.current());
        } catch (MissingObjectException cleanedAway) {
            mirror.spellings().respell(head, exact, head.current());
        }
        return exact;
    }

    /** The source's cleanup may take the files of what was its current snapshot, or an old part of its log, so a failure counts only if it stays. */
    private SourceHead reachCurrent(SourceHead found) {
        SourceHead head = found;
        if (!retryAtOnce.getAndSet(false) && stuck instanceof Stuck last) {
            Duration pause = last.cost.plus(last.snapshotId == head.current().id() ? PAUSE_WHILE_STUCK : Duration.ZERO);
            if (term.scheduler().since(last.sinceNanos).compareTo(pause) < 0) {
                throw last.error;
            }
        }
        stuck = null;
        String lastFailure = "";
        boolean triedBefore = false;
        long firstNanos = term.scheduler().nanoTime();
        for (int attempt = 1; ; attempt++) {
            long startNanos = term.scheduler().nanoTime();
            try {
                return reach(head);
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                long tried = head.current().id();
                head = look();
                boolean unchanged = tried == head.current().id();
                if (Mirror.mayLast(e)
                        && ((unchanged && (triedBefore || e.code() == ErrorCode.TOO_LARGE))
                                || lastFailure.equals(e.getMessage()))) {
                    stuck = new Stuck(
                            tried,
                            e,
                            term.scheduler().nanoTime(),
                            term.scheduler().since(startNanos));
                    throw e;
                }
                boolean racesACleanup = e instanceof MissingObjectException
                        && !unchanged
                        && term.scheduler().since(firstNanos).compareTo(LONGEST_RACE_WITH_A_CLEANUP) < 0;
                if (attempt >= ATTEMPTS && !racesACleanup) {
                    throw ErrorCode.UNAVAILABLE.error(
                            "The source changes faster than it can be read. " + e.getMessage(), e);
                }
                lastFailure = e.getMessage();
                triedBefore = unchanged;
            }
        }
    }

    private SourceHead look() {
        SourceHead head = null;
        try {
            head = way.look(following().source());
            return head.seenBy(term.state());
        } catch (TidemarkException e) {
            if (head == null && !lookFailed && e.code() == ErrorCode.UNAVAILABLE) {
                catalog().noteRefusal();
            }
            throw e;
        } finally {
            lookFailed = head == null;
        }
    }

    private synchronized Mirror mirror() {
        if (mirrorIfMade == null) {
            mirrorIfMade = new Mirror(
                    term,
                    room,
                    outdated,
                    reads,
                    () -> progressNanos = term.scheduler().nanoTime());
        }
        return mirrorIfMade;
    }

    /** Returns the head as the table now sees it. */
    private SourceHead reach(SourceHead found) {
        Mirror mirror = mirror();
        SourceHead head = carryOut(EnumSet.range(Duty.SPELL_EXACTLY, Duty.NOTE_SOUND_FIRST_DELETES), found);
        // First, since a later snapshot's deletes may need a read of those files.
        retakeWhatIsWanted(mirror, head);
        carryOut(EnumSet.of(Duty.TAKE_FIRST_DELETES), head);
        if (toBindAgain.get() instanceof Set<Long> fileIds) {
            mirror.bindAgain(head, fileIds);
            toBindAgain.compareAndSet(fileIds, null);
        }
        if (Duty.COMPARE_POSITION.isDue(term.state(), head)) {
            carryOut(Duty.COMPARE_POSITION, head);
        } else {
            mirror.reach(head);
        }
        carryOut(EnumSet.of(Duty.LEARN_SPELLINGS), head);

        if (toMend instanceof Findings findings) {
            SourceComparison census = new SourceComparison(term.node(), term.board(), term.lifetime(), term.state());
            mirror.mend(head, census.entries(head), findings.replaced());
            toMend = null;
        }
        outdated.addThoseOfOtherColumns(head);
        outdated.expire();
        reusedNames.settle(head);
        return head;
    }

    /** Each is judged on the state that those before have left. Returns the head as the table then sees it. */
    private SourceHead carryOut(Set<Duty> duties, SourceHead found) {
        SourceHead head = found;
        for (Duty duty : duties) {
            if (duty.isDue(term.state(), head)) {
                head = carryOut(duty, head);
            }
        }
        return head;
    }

    private SourceHead carryOut(Duty duty, SourceHead head) {
        Mirror mirror = mirror();
        switch (duty) {
            case SPELL_EXACTLY -> {
                return withExactPaths(mirror, head);
            }
            case NOTE_UNREADABLE -> {
                Map<String, String> meanwhile =
                        new TreeMap<>(following().noted().unreadable());
                meanwhile.putAll(head.unreadable());
                note(new Following.Notes(head.memory(), meanwhile));
            }
            case OUTDATE_MISREAD -> outdated.addAllFollowed();
            case DOUBT_DROPPED_FILES -> checks.doubtAllFollowed();
            case EXPECT_REUSED_NAMES -> reusedNames.expect(head);
            case TAKE_COLUMNS -> takeColumns(head);
            case TAKE_NOTES -> note(Duty.notesOf(head));
            case LEAVE_OUT_NESTED -> new NestedIncludes(term.state(), head).leaveOut(term);
            case MARK_BEGINNING -> {
                mirror.spellings().learn(head);
                term.record(new SourceCompared(term.state().instant()));
            }
            case TAKE_IN -> {
                mirror.takeIn(head, this::rivals);
                checks.beginFirstPause();
            }
            case NOTE_SOUND_FIRST_DELETES -> term.record(TableAltered.noting(HeaderNote.SOUND_FIRST_DELETES, true));
            case TAKE_FIRST_DELETES -> mirror.beginAgain(head);
            case COMPARE_POSITION -> mirror.reachAnew(head);
            case LEARN_SPELLINGS -> mirror.spellings().learn(head);
        }
        return head;
    }

    private void takeColumns(SourceHead head) {
        if (following().position() != null
                && (head.retypesADroppedField() || Retyping.between(term.state().schema(), head))) {
            outdated.addAllFollowed();
        }
        dropIfIndexed(head.displacedIds());
        term.record(new SchemaFollowed(head.schema()));
    }

    /** In one step, since a retake reads the other files and their vectors. */
    private void retakeWhatIsWanted(Mirror mirror, SourceHead head) {
        int retakes = retakesWanted.get();
        List<Retake> lost =
                withLostDeletes.stream().filter(retake -> !retake.done.get()).toList();
        Set<Long> fileIds = new HashSet<>(retakes > 0 ? mirror.changedFiles() : Set.of());
        lost.forEach(retake -> fileIds.addAll(retake.fileIds));
        if (!fileIds.isEmpty() || !lost.isEmpty()) {
            mirror.retake(head, fileIds);
        }
        retakesWanted.addAndGet(-retakes);
        lost.forEach(retake -> retake.done.set(true));
    }

    /** An index knows its field by the id, so it fails as after a drop, and does not pass to the field that gets that id. */
    private void dropIfIndexed(Set<Integer> fieldIds) {
        Set<Integer> roots = term.state().indexes().values().stream()
                .filter(Index::maintained)
                .flatMap(index -> index.spec().terms().fields().stream())
                .filter(field -> fieldIds.contains(field.id()))
                .map(Column::rootId)
                .collect(Collectors.toSet());
        Map<Boolean, List<Column>> dropped = term.state().schema().columns().stream()
                .collect(Collectors.partitioningBy(column -> roots.contains(column.id())));
        Map<String, String> unreadable = new TreeMap<>(following().noted().unreadable());
        dropped.getOrDefault(true, List.of()).forEach(column -> unreadable.put(column.name(), "it is being replaced"));
        note(new Following.Notes(following().noted().memory(), unreadable));
        term.record(new SchemaFollowed(new Schema(dropped.getOrDefault(false, List.of()), List.of())));
    }

    private void note(Following.Notes notes) {
        if (!notes.equals(following().noted())) {
            term.record(new SourceNoted(notes));
        }
    }

    private void report(@Nullable String problem) {
        if (!Objects.equals(problem, following().problem())) {
            if (problem != null) {
                LOG.warn(behind(problem));
            }
            term.record(new FollowingTroubled(problem));
        }
    }

    private String behind(String why) {
        return "Table '" + term.state().name() + "' cannot catch up with "
                + (term.state().following() instanceof Following known ? known.source() : "its source") + ": " + why;
    }

    private Following following() {
        return Objects.requireNonNull(term.state().following());
    }
}
