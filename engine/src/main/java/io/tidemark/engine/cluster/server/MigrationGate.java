package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.function.IntSupplier;

/** Keeps requests from a table until a sequencer has migrated it, and sees to one. A table that is current costs no request. */
record MigrationGate(Host host, HostedTable table) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration PATIENCE_FOR_A_RISE = Duration.ofSeconds(5);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    /** For a sequencer to migrate the table. It doubles with each new one, or servers would depose each other on a slow store. */
    private static final Duration FIRST_TURN = Duration.ofSeconds(2);

    /** Nothing more can be recorded for a dropped table. */
    static boolean admits(Host host, TableState state) {
        return state.header().dropped()
                || (state.header().level() >= FeatureLevel.LEAST
                        && !host.migrations().holdsUp(state));
    }

    /** Returns this state, or else a later one that is migrated. */
    TableState pass(TableState seen) {
        return admits(host, seen) ? seen : host.node().scheduler().idle(this::awaitMigration);
    }

    /**
     * A table that rests has no sequencer to raise its level. If the nodes agree on one that the request needs, this wakes the table
     * and waits for the rise. Otherwise it returns the state as it is.
     */
    TableState passAt(IntSupplier needed, TableState seen) {
        int agreed = host.placement().membership().agreedLevel();
        int level = seen.header().level() < agreed ? needed.getAsInt() : FeatureLevel.FIRST;
        return level <= seen.header().level() || level > agreed
                ? seen
                : host.node().scheduler().idle(() -> awaitLevel(level));
    }

    /** Wakes a table that rests below the nodes' level, and does not wait for it. */
    void wakeIfBehind(TableState seen) {
        if (seen.leader().asleep()
                && seen.header().level() < host.placement().membership().agreedLevel()) {
            table.wakeRequest().callHome();
        }
    }

    private TableState awaitLevel(int level) {
        Scheduler scheduler = host.node().scheduler();
        long startNanos = scheduler.nanoTime();
        while (true) {
            TableState state = table.timeline().fresh().state();
            if (state.header().level() >= level || state.header().dropped()) {
                return state;
            }
            if (scheduler.since(startNanos).compareTo(PATIENCE_FOR_A_RISE) >= 0
                    || !host.lifetime().alive()) {
                throw ErrorCode.UNAVAILABLE.error("Table '" + state.name() + "' is still on its way to feature level "
                        + level + ". Repeat the request. If this lasts, see the servers' logs.");
            }
            if (state.leader().asleep()) {
                table.wakeRequest().callHome();
            }
            table.followSoon();
            table.timeline()
                    .advances()
                    .await(
                            scheduler,
                            BETWEEN_LOOKS,
                            () -> table.known().header().level() >= level);
        }
    }

    private TableState awaitMigration() {
        Scheduler scheduler = host.node().scheduler();
        Timeline timeline = table.timeline();
        long startNanos = scheduler.nanoTime();
        long turnNanos = startNanos;
        Duration turn = FIRST_TURN;
        Leader watched = table.known().leader();
        while (true) {
            TableState state = timeline.freshAndWhole().state();
            if (admits(host, state)) {
                return state;
            }
            if (scheduler.since(startNanos).compareTo(PATIENCE) >= 0
                    || !host.lifetime().alive()) {
                throw ErrorCode.UNAVAILABLE.error("Table '" + state.name()
                        + "' is from an earlier release or feature level, and no server has been able to migrate it yet."
                        + " That takes a few writes to the store. See the servers' logs.");
            }
            Leader leader = state.leader();
            if (leader.epoch() != watched.epoch()) {
                watched = leader;
                turnNanos = scheduler.nanoTime();
                turn = turn.multipliedBy(2);
            }
            if (leader.asleep()) {
                table.wakeRequest().callHome();
            } else if (scheduler.since(turnNanos).compareTo(turn) >= 0) {
                // It is of an earlier release, which will never do it.
                table.takeovers().depose(leader);
            }
            table.followSoon();
            timeline.advances().await(scheduler, BETWEEN_LOOKS, () -> admits(host, table.known()));
        }
    }
}
