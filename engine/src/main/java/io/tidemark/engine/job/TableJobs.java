package io.tidemark.engine.job;

import io.tidemark.engine.Settings;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Tail;
import java.time.Duration;

/** Runs a table's settling, compaction, cleanup and checkpoints, by themselves and on request. */
public final class TableJobs {
    private static final Duration TICK = Duration.ofSeconds(1);
    /** Tiny commits make a round long too, and the pause after a long round would make the next one longer still. */
    private static final int LONG_TAIL_COMMITS = 2500;

    private static final int TASKS_OF_A_HUGE_TABLE = 256;
    private static final long SHORTEST_CLEAN_MILLIS = 5000;

    private final Term term;
    private final Compaction compaction;
    private final Cleanup cleanup;
    private final Checkpoints checkpoints;
    private final Rounds compactRounds;
    private final Rounds cleanRounds;

    public TableJobs(Term term, Timeline timeline, IndexJobs indexes) {
        this.term = term;
        this.compaction = new Compaction(term);
        this.cleanup = new Cleanup(term, indexes);
        this.checkpoints = new Checkpoints(term, timeline);
        this.compactRounds = new Rounds(term);
        this.cleanRounds = new Rounds(term);
    }

    public void start() {
        String table = " table " + term.state().name();
        term.lifetime().repeat("Settling and compacting" + table, TICK, () -> {
            boolean tailIsLong = roundsIn(term.state().tail(), term.settings()) >= 1;
            if (compactRounds.due(upkeepInterval()) || (tailIsLong && unsettled())) {
                compact(Effort.BACKGROUND);
            }
        });
        term.lifetime().repeat("Cleaning" + table, TICK, () -> {
            Retention retention = term.state().header().retention();
            long millis = Math.min(
                    term.settings().cleanMillis(),
                    Math.max(SHORTEST_CLEAN_MILLIS, retention.instantSeconds() * 1000 / 2));
            if (cleanRounds.due(Duration.ofMillis(millis))) {
                clean(retention, Long.MAX_VALUE, Effort.BACKGROUND);
            }
        });
        term.lifetime().repeat("Checkpointing" + table, TICK, checkpoints::writeIfDue);
    }

    /** How many full rounds of settling the tail holds, by its keys or by its commits. */
    public static double roundsIn(Tail tail, Settings settings) {
        return Math.max(
                (double) tail.keyCount() / settings.settleKeys(),
                (double) tail.commits().size() / LONG_TAIL_COMMITS);
    }

    /** Settles first, because compaction takes only settled files. */
    public void compact(Effort effort) {
        compactRounds.run(() -> {
            new Settling(term).catchUp(effort);
            compaction.round(effort);
        });
    }

    public void clean(Retention retention, long furthestHorizon, Effort effort) {
        cleanRounds.run(() -> {
            cleanup.round(retention, furthestHorizon, effort);
            if (effort != Effort.BACKGROUND) {
                checkpoints.replaceLog();
            }
        });
    }

    /** However few its keys, a round passes over the whole key column or index, so a huge table has fewer. */
    private Duration upkeepInterval() {
        double size = (double) term.state().files().live().rows()
                / (TASKS_OF_A_HUGE_TABLE * term.settings().taskRows());
        return Duration.ofMillis((long) (term.settings().upkeepMillis() * Math.max(1, size)));
    }

    private boolean unsettled() {
        Tail tail = term.state().tail();
        return !tail.between(tail.settledThrough(), Long.MAX_VALUE).isEmpty();
    }
}
