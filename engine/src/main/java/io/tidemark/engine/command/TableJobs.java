package io.tidemark.engine.command;

import io.tidemark.engine.Lifetime;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cleanup.Checkpoints;
import io.tidemark.engine.cleanup.Cleanup;
import io.tidemark.engine.compaction.Compaction;
import io.tidemark.engine.index.IndexJobs;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.repair.Digests;
import io.tidemark.engine.settling.Packing;
import io.tidemark.engine.settling.Settling;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Runs a table's settling, compaction, cleanup and checkpoints, by themselves and on request. */
public final class TableJobs {
    private static final Duration TICK = Duration.ofSeconds(1);
    /** Tiny commits make a round long too, and the pause after a long round would make the next one longer still. */
    private static final int LONG_TAIL_COMMITS = 2500;

    private static final int TASKS_OF_A_HUGE_TABLE = 256;
    private static final long SHORTEST_CLEAN_MILLIS = 5000;

    /** No record says when cleanup last ran, so a term's first round comes after this share of the interval. */
    private static final int FIRST_CLEAN_DIVISOR = 16;

    private final Term term;
    private final Packing packing;
    private final UnreadableFiles unreadable;
    private final Digests digests;
    private final Settling settling;
    private final Compaction compaction;
    private final Cleanup cleanup;
    private final Checkpoints checkpoints;
    private final Rounds compactRounds;
    private final Rounds expireRounds;
    private final Rounds cleanRounds;
    private final Rounds versionRounds;
    private boolean compactionMayBeOwed = true;

    /** Terms may be shorter than any interval, so each job picks up where the state shows that it had got to. */
    public TableJobs(Term term, Timeline timeline, IndexJobs indexes) {
        this.term = term;
        this.packing = new Packing(term);
        this.unreadable = new UnreadableFiles(term);
        this.digests = new Digests(term);
        this.settling = new Settling(term, packing, unreadable);
        this.compaction = new Compaction(term, unreadable);
        this.cleanup = new Cleanup(term, indexes);
        this.checkpoints = new Checkpoints(term, timeline);
        this.compactRounds = new Rounds(term, sinceLastUpkeep());
        Duration headStart = cleanInterval().minus(cleanInterval().dividedBy(FIRST_CLEAN_DIVISOR));
        this.expireRounds = new Rounds(term, headStart);
        this.cleanRounds = new Rounds(term, Duration.ZERO);
        this.versionRounds = new Rounds(term, Duration.ofHours(1));
    }

    public void start() {
        TableState first = term.state();
        term.scheduler().start(() -> sweepInherited(first));
        String table = " table " + first.name();
        Lifetime lifetime = term.lifetime();
        lifetime.repeat("Packing the keys of" + table, TICK, packing::keepUp);
        lifetime.repeat("Settling and compacting" + table, TICK, this::settleAndCompactIfDue);
        // Apart from the rest of cleanup, which may wait for a long job's pin.
        lifetime.repeat("Moving the horizon of" + table, () -> untilDue(expireRounds), () -> {
            if (expireRounds.due(cleanInterval())) {
                expireRounds.run(() -> cleanup.expire(retention(), Long.MAX_VALUE, Effort.BACKGROUND));
            }
        });
        lifetime.repeat("Cleaning" + table, () -> untilDue(cleanRounds), this::cleanIfDue);
        checkpoints.start();
    }

    /** How many full rounds of settling the tail holds, by its keys or by its commits. */
    public static double roundsIn(Tail tail, Settings settings) {
        return Math.max(
                (double) tail.keyCount() / settings.settleKeys(),
                (double) tail.commits().size() / LONG_TAIL_COMMITS);
    }

    /** Settles first, because compaction takes only settled files. */
    public void compact(Effort effort) {
        Following.refuseWrite(term.state());
        compactRounds.run(() -> {
            unreadable.forget();
            settling.catchUp(effort);
            compaction.round(effort);
            unreadable.requireNone();
        });
    }

    void settle() {
        compactRounds.run(() -> settling.catchUp(Effort.REQUESTED));
    }

    /** Withdrawn files leave the state at once, or indexes would go on trying to cover them. */
    void afterRepair() {
        unreadable.forget();
        expireRounds.run(() -> cleanup.expire(retention(), 0, Effort.REQUESTED));
    }

    public void clean(Retention retention, long furthestHorizon, Effort effort) {
        cleanup.sweep(cleanRounds.call(() -> cleanup.mark(retention, furthestHorizon, effort)), effort);
        if (effort != Effort.BACKGROUND) {
            cleanRounds.run(checkpoints::replaceLog);
        }
    }

    /** Settling and compaction take turns, also across takeovers, so that neither starves the other. */
    private void settleAndCompactIfDue() {
        if (term.state().following() != null) {
            return;
        }
        Tail tail = term.state().tail();
        boolean tailIsLong = roundsIn(tail, term.settings()) >= 1 && tail.unsettledBy(Long.MAX_VALUE);
        boolean urgent = (tail.inRound() || tailIsLong) && !settling.metDamage();
        if (!urgent && !compactRounds.due(upkeepInterval())) {
            return;
        }
        compactRounds.run(() -> {
            Tail now = term.state().tail();
            boolean owed = compactionMayBeOwed && !now.inRound();
            compactionMayBeOwed = false;
            if (!urgent) {
                term.lifetime().attempt("Taking digests", digests::round);
            }
            if (now.inRound()
                    || now.unsettledBy(Long.MAX_VALUE)
                    || !now.behind().isEmpty()) {
                if (owed) {
                    term.lifetime().attempt("Compacting", () -> compaction.round(Effort.BACKGROUND));
                }
                term.lifetime().attempt("Settling", () -> settling.round(Effort.BACKGROUND));
            }
            compaction.round(Effort.BACKGROUND);
        });
    }

    private Duration untilDue(Rounds cleaning) {
        return Collections.max(List.of(TICK, cleaning.untilDue(cleanInterval())));
    }

    private void cleanIfDue() {
        if (cleanRounds.due(cleanInterval())) {
            clean(retention(), Long.MAX_VALUE, Effort.BACKGROUND);
            if (versionRounds.due(Duration.ofSeconds(Math.min(retention().eraseSeconds() / 2, 3600)))) {
                versionRounds.run(cleanup::eraseOldVersions);
            }
        }
    }

    /**
     * The fence ended every earlier pin, so this garbage can go with no wait. A round may outlast the term, as it waits
     * for merges and for the pins of long jobs.
     */
    private void sweepInherited(TableState first) {
        Lifetime lifetime = term.lifetime();
        Duration pause = cleanInterval().dividedBy(FIRST_CLEAN_DIVISOR);
        Runnable sweep = () -> cleanup.sweep(cleanup.markAsOf(first), Effort.BACKGROUND);
        while (lifetime.pause(pause) && !lifetime.attempt("Cleaning table " + first.name(), sweep)) {
            pause = cleanInterval();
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
            if (event.kind() == Event.Kind.COMPACT
                    || event.instant() <= state.tail().settledThrough()) {
                break;
            }
        }
        return age;
    }

    /** However few its keys, a round passes over the whole key column or index, so a huge table has fewer. */
    private Duration upkeepInterval() {
        double size = (double) term.state().files().live().rows()
                / (TASKS_OF_A_HUGE_TABLE * term.settings().taskRows());
        return Duration.ofMillis((long) (term.settings().upkeepMillis() * Math.max(1, size)));
    }
}
