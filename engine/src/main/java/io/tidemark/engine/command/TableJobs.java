package io.tidemark.engine.command;

import io.tidemark.core.Errand;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.build.Builds;
import io.tidemark.engine.cleanup.Checkpoints;
import io.tidemark.engine.cleanup.Cleanup;
import io.tidemark.engine.cleanup.CopyErasure;
import io.tidemark.engine.cleanup.ReadPins;
import io.tidemark.engine.cleanup.Sweep;
import io.tidemark.engine.compaction.Compaction;
import io.tidemark.engine.compaction.SmallFiles;
import io.tidemark.engine.deletion.Deletions;
import io.tidemark.engine.folding.Folding;
import io.tidemark.engine.index.IndexJobs;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.RoundGaps;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.repair.CrowdedTwins;
import io.tidemark.engine.repair.Digests;
import io.tidemark.engine.repair.LostKeys;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.engine.repair.Successors;
import io.tidemark.engine.repair.TwinRepair;
import io.tidemark.engine.settling.KeyIndexing;
import io.tidemark.engine.settling.Settling;
import io.tidemark.engine.verify.DuplicateReport;
import io.tidemark.store.Reserve;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a table's settling, compaction, cleanup and checkpoints, by themselves and on request. */
public final class TableJobs {
    private static final Duration TICK = Duration.ofSeconds(1);

    private static final long SHORTEST_CLEAN_MILLIS = 5000;

    /** No record says when cleanup last ran, so a term's first round comes after this share of the interval. */
    private static final int FIRST_CLEAN_DIVISOR = 16;

    private static final int MOST_DELETES_TO_CONFIRM = 1 << 16;

    private final Term term;
    private final KeyIndexing keyIndexing;
    private final Folding folding;
    private final Deletions deletions;
    private final UnreadableFiles unreadable;
    private final Digests digests;
    private final Settling settling;
    private final Compaction compaction;
    private final SmallFiles smallFiles;
    private final Cleanup cleanup;
    private final ReadPins readPins;
    private final Checkpoints checkpoints;
    private final Successors successors;
    private final Rounds compactRounds;
    private final Rounds tidyRounds;

    private final Rounds expireRounds;
    private final Rounds cleanRounds;
    private final Rounds erasureRounds;
    private final Rounds twinRounds;

    /** Terms may be shorter than any interval, so each job picks up where the state shows that it had got to. */
    public TableJobs(
            Term term, Timeline timeline, IndexJobs indexes, Builds builds, NewDeletes newDeletes, ReadPins readPins) {
        this.term = term;
        this.readPins = readPins;
        this.keyIndexing = new KeyIndexing(term, builds);
        this.unreadable = new UnreadableFiles(term, new LostKeys(term));
        this.digests = new Digests(term);
        RoundGaps gaps = new RoundGaps(term);
        this.settling = new Settling(term, unreadable, keyIndexing, gaps);
        this.folding = new Folding(term, unreadable);
        this.deletions = new Deletions(term, folding);
        this.compaction = new Compaction(term, unreadable, gaps);
        this.cleanup = new Cleanup(term, indexes, new TwinRepair(term)::giveTwoCopies);
        this.checkpoints = new Checkpoints(term, timeline);
        this.successors = new Successors(term, newDeletes);
        this.smallFiles = new SmallFiles(term);
        this.compactRounds = new Rounds(term, sinceLastUpkeep());
        this.tidyRounds = new Rounds(term, sinceLastUpkeep());

        Duration speculation = cleanInterval().minus(cleanInterval().dividedBy(FIRST_CLEAN_DIVISOR));
        this.expireRounds = new Rounds(term, speculation);
        this.cleanRounds = new Rounds(term, Duration.ZERO);
        this.twinRounds = new Rounds(term, speculation);
        this.erasureRounds = new Rounds(term, Duration.ofHours(1));
    }

    public void start() {
        TableState first = term.state();
        Lifetime upkeep = term.rounds(RoundQueues.Kind.UPKEEP);
        upkeep.after(cleanInterval().dividedBy(FIRST_CLEAN_DIVISOR), () -> sweepInherited(first));
        String table = " table " + first.name();
        settling.start();
        digests.start();
        deletions.start();
        term.whenever("Merging the deletes of" + table, folding::mergeIsDue, TICK, folding::mergeNewRuns);
        upkeep.repeat(
                "Compacting" + table,
                () -> Collections.max(List.of(TICK, compactRounds.untilDue(upkeepInterval()))),
                this::compactIfDue);
        term.whenever(
                RoundQueues.Kind.UPKEEP,
                "Joining the small files of" + table,
                smallFiles::worthARound,
                TICK,
                this::compactInBackground);
        term.whenever(
                RoundQueues.Kind.CHORE,
                "Making room for the upkeep of" + table,
                () -> settlingIsBehind() || smallFiles.mayBeBacklog(),
                TICK,
                () -> {
                    if (settlingIsBehind() || smallFiles.isBacklog()) {
                        term.board().noteBehind(first.id());
                    }
                });
        // Apart from the rest of cleanup, which may wait for a long job's pin.
        upkeep.repeat("Moving the horizon of" + table, () -> untilDue(expireRounds), () -> {
            if (expireRounds.due(cleanInterval())) {
                expireRounds.run(() -> cleanup.expire(retention(), Long.MAX_VALUE, Effort.BACKGROUND));
            }
        });
        upkeep.repeat(
                "Cleaning" + table,
                () -> untilDue(cleanRounds),
                () -> term.scheduler().runOn(Errand.UPKEEP, this::cleanIfDue));
        TwinRepair twins = new TwinRepair(term);
        upkeep.repeat("Checking the twins of" + table, () -> untilDue(twinRounds), () -> {
            if (twinRounds.due(cleanInterval())) {
                twinRounds.run(() -> {
                    term.scheduler().runOn(Errand.UPKEEP, twins::round);
                    separateTwins(Effort.BACKGROUND);
                });
            }
        });
        checkpoints.start();
        cleanup.start();
    }

    public boolean takesDigests() {
        return digests.pending();
    }

    /** The old pairs go at once, so that the stores show an operator that none is left. */
    void separateTwins(Effort effort) {
        if (new CrowdedTwins(term, folding::withNoMerge).separate(effort)) {
            clean(retention(), 0, Effort.REQUESTED);
        }
    }

    Deletions deletions() {
        return deletions;
    }

    Settling settling() {
        return settling;
    }

    /** Settles and folds first, because compaction goes by vectors. */
    public void compact(Effort effort) {
        Following.refuseWrite(term.state());
        compactRounds.run(() -> {
            unreadable.forget();
            settling.catchUp(term.state().instant());
            folding.review(effort);
            compaction.round(effort);
            unreadable.requireNone();
        });
    }

    public void compactBeforeResting() {
        if (term.state().following() == null) {
            compact(Effort.BACKGROUND);
        } else {
            settling.catchUp(term.state().instant());
            compactInBackground();
        }
    }

    /** Runs a step while these files' vectors have all their deletes, and the tail keeps every later commit. */
    void whileFolded(List<Long> fileIds, Runnable step) {
        if (!fileIds.isEmpty()) {
            unreadable.forget();
            settling.catchUp(term.state().instant());
        }
        try (Job holding = Job.pinned(term, Pin.Kind.COMPACT, Duration.ZERO)) {
            folding.foldNow(fileIds);
            holding.check();
            step.run();
        }
    }

    /** Withdrawn files leave the state at once, or indexes would go on trying to cover them. */
    void afterRepair() {
        unreadable.forget();
        expireRounds.run(() -> cleanup.expire(retention(), 0, Effort.REQUESTED));
    }

    public void clean(Retention retention, long furthestHorizon, Effort effort) {
        if (effort != Effort.BACKGROUND && term.state().following() != null) {
            // Erasure goes by vectors, and a followed table has no compaction that would bring them up to date.
            term.lifetime()
                    .attempt("Settling", () -> settling.catchUp(term.state().instant()));
            term.lifetime().attempt("Folding", () -> folding.review(effort));
        }
        Cleanup.Doomed doomed = markMakingRoom(retention, furthestHorizon, effort);
        sweepBehindACheckpoint(doomed, patienceOf(effort));
        cleanup.repack(effort);
        if (effort != Effort.BACKGROUND) {
            cleanRounds.run(() -> checkpoints.replaceLog(effort == Effort.PURGE));
        }
        if (effort == Effort.PURGE) {
            cleanup.eraseLeftovers(effort);
            CopyErasure.onEveryWorker(term);
        }
    }

    /** Marking rewrites runs, for which a full store has room only once the expired files are gone. */
    private Cleanup.Doomed markMakingRoom(Retention retention, long furthestHorizon, Effort effort) {
        try {
            return cleanRounds.call(() -> cleanup.mark(retention, furthestHorizon, effort));
        } catch (TidemarkException e) {
            if ((effort != Effort.BACKGROUND && e.code() != ErrorCode.UNAVAILABLE) || !deleteUnnamed(effort)) {
                throw e;
            }
            return cleanRounds.call(() -> cleanup.mark(retention, furthestHorizon, effort));
        }
    }

    /** Returns whether anything was deleted. */
    private boolean deleteUnnamed(Effort effort) {
        Cleanup.Doomed unnamed = cleanRounds.call(() -> cleanup.markUnnamed(effort));
        sweepBehindACheckpoint(unnamed, patienceOf(effort));
        return !unnamed.locations().isEmpty();
    }

    /** A log that loses a slot is cut back, and the state before that slot needs its objects. A full store must still be swept. */
    private void sweepBehindACheckpoint(Cleanup.Doomed doomed, Duration patience) {
        if (doomed.locations().isEmpty()) {
            return;
        }
        try {
            checkpoints.cover(doomed.instant());
        } catch (TidemarkException e) {
            if (!Reserve.isFull(e)) {
                throw e;
            }
        }
        successors.sweep(doomed, new Sweep(term, readPins, patience)::delete);
    }

    /** A round that waited for a long job would leave all the garbage that comes meanwhile. */
    private Duration patienceOf(Effort effort) {
        return effort == Effort.BACKGROUND ? cleanInterval().dividedBy(2) : Sweep.TO_THE_END;
    }

    /** What erasure needs beyond a round of cleanup. It is due once in each term, however short. */
    public void eraseIfDue() {
        if (erasureRounds.due(Duration.ofSeconds(Math.min(retention().eraseSeconds() / 2, 3600)))) {
            erasureRounds.run(() -> {
                term.lifetime()
                        .attempt(
                                "Erasing the leftovers of table " + term.state().name(),
                                () -> cleanup.eraseLeftovers(Effort.BACKGROUND));
                cleanup.eraseOldVersions();
            });
        }
    }

    /** Ages are measured by each process, so one that is soon killed must come back soon to pass them on. */
    public Optional<Duration> visitForAges() {
        return cleanup.awaitsAges() ? Optional.of(cleanup.watched()) : Optional.empty();
    }

    private boolean settlingIsBehind() {
        return Settling.isBehind(term.state(), term.settings());
    }

    private void compactIfDue() {
        if (compactRounds.due(upkeepInterval())) {
            compactInBackground();
        }
    }

    private void compactInBackground() {
        compactRounds.run(() -> {
            boolean hurried = smallFiles.worthARound();
            smallFiles.noteRound();
            if (term.state().following() != null) {
                tidyIfDue();
                folding.review(confirmsAtOnce() ? Effort.REQUESTED : Effort.BACKGROUND);
                return;
            }
            Lifetime lifetime = term.lifetime();
            keyIndexing.dropIfUseless();
            DuplicateReport.noteIfAllUpserted(term);
            if (!hurried) {
                tidyIfDue();
            }
            // A term may be too short for one after the other, so what an earlier round has folded is joined meanwhile.
            CompletableFuture<?> folded = term.scheduler()
                    .start(() -> lifetime.attempt(
                            "Folding",
                            hurried ? folding::reviewForSmallFiles : () -> folding.review(Effort.BACKGROUND)));
            boolean joined = hurried && compaction.joinFolded();
            term.scheduler().await(folded);
            if (!joined) {
                compaction.round(Effort.BACKGROUND);
            }
            // It waits for rounds of settling, which under heavy ingest may take all of a term.
            if (hurried) {
                tidyIfDue();
            }
        });
    }

    /** A covering index answers with no read of a data file, which a followed table's doubt may take. So few are confirmed at once. */
    private boolean confirmsAtOnce() {
        TableState state = term.state();
        return state.indexes().values().stream()
                        .anyMatch(index -> index.maintained() && index.spec().covering())
                && state.tail().log().runs().values().stream()
                                .mapToLong(DeleteLogRun::deletes)
                                .sum()
                        <= MOST_DELETES_TO_CONFIRM;
    }

    private void tidyIfDue() {
        if (tidyRounds.due(upkeepInterval())) {
            tidyRounds.run(() -> {
                if (term.state().following() == null) {
                    term.lifetime().attempt("Replacing lost sums", digests::replaceLostSums);
                }
                term.lifetime().attempt("Settling", settling::tidy);
            });
        }
    }

    private Duration untilDue(Rounds cleaning) {
        return Collections.max(List.of(TICK, cleaning.untilDue(cleanInterval())));
    }

    private void cleanIfDue() {
        if (cleanRounds.due(cleanInterval())) {
            clean(retention(), Long.MAX_VALUE, Effort.BACKGROUND);
            eraseIfDue();
        }
    }

    /**
     * The fence ended every earlier pin, so this garbage can go with no wait. A round may outlast the term, as it waits
     * for merges and for the pins of long jobs.
     */
    private void sweepInherited(TableState first) {
        Lifetime lifetime = term.lifetime();
        if (!lifetime.alive()) {
            return;
        }
        if (!lifetime.attempt(
                "Cleaning table " + first.name(),
                () -> sweepBehindACheckpoint(cleanup.markAsOf(first), Sweep.TO_THE_END))) {
            term.rounds(RoundQueues.Kind.UPKEEP).after(cleanInterval(), () -> sweepInherited(first));
        } else if (lifetime.alive()) {
            lifetime.attempt("Erasing in table " + first.name(), () -> {
                eraseIfDue();
                sweepBehindACheckpoint(cleanup.markOverdue(), Sweep.TO_THE_END);
            });
        }
    }

    private Retention retention() {
        return term.state().header().retention();
    }

    private Duration cleanInterval() {
        return Duration.ofMillis(Math.min(
                term.settings().cleanMillis(),
                Math.max(SHORTEST_CLEAN_MILLIS, retention().instantSeconds() * 1000 / 2)));
    }

    /** By the timeline's events, and only as far back as makes a round due. */
    private Duration sinceLastUpkeep() {
        TableState state = term.state();
        Duration interval = upkeepInterval();
        Duration age = Duration.ZERO;
        for (Event event : state.history().descendingMap().values()) {
            age = Duration.ofMillis(Math.max(0, term.scheduler().nowMillis() - event.timeMillis()));
            if (age.compareTo(interval) >= 0) {
                return interval;
            }
            if (event.kind() == Event.Kind.COMPACT) {
                break;
            }
        }
        return age;
    }

    private Duration upkeepInterval() {
        return Duration.ofMillis(term.settings().upkeepMillis());
    }
}
