package io.tidemark.engine.cluster.server;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cleanup.KeptTimes;
import io.tidemark.engine.cluster.panel.LogEnd;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** What a server does for an open table between requests: it sees to a sequencer when one is needed, and deletes a dropped table. */
final class TableWatch {
    private static final Duration FIRST_PURGE_PAUSE = Duration.ofSeconds(10);
    /** For two days, writers and workers that have not heard of a drop may still add objects. */
    private static final int PURGES = 15;
    /** A server that restarts loses the time that it has counted since its last visit. */
    private static final int MOST_DOUBLINGS_WHILE_KEPT = 7;

    /** Each try of a damaged table may read all its pages. */
    private static final int PAUSE_PER_FAILED_LOAD = 20;

    /** The wake schedule is read every few seconds, so for a while it still shows a table as it was before its rest. */
    private static final Duration SCHEDULES_DELAY = Duration.ofSeconds(20);

    private final Host host;
    private final Scheduler scheduler;
    private final LogEnd end;
    private final Timeline timeline;
    private final TakeoverPolicy takeovers;
    private final WakeRequest wakeRequest;
    private final HostedTables tables;
    private final LevelRise levelRise;
    private volatile @Nullable Duration loadTime;
    private volatile long confirmedNanos;
    private volatile long agendaRank;
    private volatile boolean seenAlive;
    private volatile long nextLoadNanos;
    private volatile boolean named;

    /** A visit that has yet to be judged by the table's state. */
    private final AtomicBoolean visitPending = new AtomicBoolean();

    private long announcedEpoch = -1;

    private volatile boolean nameChecked;

    TableWatch(Host host, HostedTables tables, LogEnd end, TakeoverPolicy takeovers, WakeRequest wakeRequest) {
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.tables = tables;
        this.levelRise = new LevelRise(host);
        this.end = end;
        this.timeline = end.timeline();
        this.takeovers = takeovers;
        this.wakeRequest = wakeRequest;
        this.confirmedNanos = scheduler.nanoTime();
        this.nextLoadNanos = confirmedNanos;
    }

    /** Null until the table has been loaded. */
    @Nullable
    Duration loadTime() {
        return loadTime;
    }

    void visit(WakeSchedule.Entry due) {
        agendaRank = Math.max(agendaRank, due.rank());

        visitPending.set(true);
    }

    boolean isMigrating() {
        return levelRise.isUnderWay();
    }

    boolean isAwaited() {
        return visitPending.get() || wakeRequest.pending();
    }

    /** Whether a visit has found that it follows a source and has no name, as far as is known. */
    boolean lacksName() {
        return nameChecked && !named && timeline.known().state().following() != null;
    }

    /** Asks the store until it has. */
    boolean hasName() {
        named = named || host.liveNames().list(timeline);
        return named;
    }

    /** Whether {@link #step} has something to do that no ping will tell of. It makes no request. */
    boolean needsStep() {
        if (!timeline.loaded()) {
            return scheduler.nanoTime() - nextLoadNanos >= 0;
        }
        TableState state = timeline.known().state();
        if (isAwaited() || seenAlive == state.header().dropped()) {
            return true;
        }
        return seenAlive
                && !state.leader().asleep()
                && (!takeovers.isCalm()
                        || takeovers.leadership().filter(levelRise::isDue).isPresent());
    }

    /** The wake schedule knows a table only by its id. */
    TableState load() {
        long startNanos = scheduler.nanoTime();
        TableState state;
        try {
            state = timeline.known().state();
        } catch (DamagedObjectException damage) {
            Duration pause = scheduler.since(startNanos).multipliedBy(PAUSE_PER_FAILED_LOAD);
            nextLoadNanos = scheduler.nanoTime()
                    + Collections.min(List.of(pause, Duration.ofMinutes(1))).toNanos();
            throw damage;
        }
        if (loadTime == null) {
            loadTime = scheduler.since(startNanos);
            tables.room().add(state.schema());
        }
        if (visitPending.get()
                && (!nameChecked || lacksName())
                && !state.header().dropped()) {
            if (hasName() && hasSoundEntry(state)) {
                tables.named(state.name(), state.id());
            }
            nameChecked = true;
        }
        return state;
    }

    /** Without one the table is still looked after, but its requests go to the catalog and are told of the damage. */
    private boolean hasSoundEntry(TableState state) {
        try {
            return host.liveNames().isLatestInCatalog(state);
        } catch (DamagedObjectException damage) {
            return false;
        }
    }

    /** Nobody pings for a sleeping table, so a request first looks whether another server has woken it. */
    TableState recent() {
        TableState known = timeline.known().state();
        long now = scheduler.nanoTime();
        if (!known.leader().asleep() || now - confirmedNanos < Pings.INTERVAL.toNanos()) {
            return known;
        }
        TableState fresh = end.latest().state();
        confirmedNanos = now;
        return fresh;
    }

    /** For one thread at a time. */
    void step() {
        boolean visited = visitPending.get();
        TableState state = load();
        if (visited
                && visitPending.getAndSet(false)
                && (state.header().dropped() || (state.leader().asleep() && !hasJustRested(state)))) {
            wakeRequest.callHome();
        }
        if (state.header().dropped()) {
            if (seenAlive || wakeRequest.pending()) {
                purge(state);
            }
            return;
        }
        seenAlive = true;
        if (state.leader().asleep()) {
            wakeIfCalled(state);
        } else {
            if (wakeRequest.ownTurn()) {
                takeovers.noteOffer(state.leader());
            }
            wakeRequest.answered();
            takeovers.watch();
            takeovers.leadership().ifPresent(levelRise::beginIfDue);
        }
    }

    /** After the visit's entry was made. If its sequencer died before it made the next, a later visit wakes the table. */
    private boolean hasJustRested(TableState state) {
        return state.leader().epoch() > agendaRank
                && state.history().get(state.leader().epoch()) instanceof Event rest
                && Math.abs(scheduler.nowMillis() - rest.timeMillis()) < SCHEDULES_DELAY.toMillis();
    }

    private void wakeIfCalled(TableState state) {
        Leader leader = state.leader();
        if (wakeRequest.ownTurn()) {
            // Before the fence, so that whatever happens next, other servers will look after the table.
            if (announcedEpoch != leader.epoch()) {
                host.wakeSchedule().addAwake(leader.epoch(), state.id(), scheduler);
                announcedEpoch = leader.epoch();
            }
            takeovers.watch();
        } else if (wakeRequest.pending()) {
            timeline.fresh();
        }
    }

    private void purge(TableState state) {
        takeovers.resign();
        host.liveNames().unlist(state);
        KeptTimes keptTimes = tables.keptTimes();
        boolean deleted = DropsByName.deleteUnlessKept(host.node(), timeline, () -> keptTimes.visit(state.id()));
        boolean forgotten = new ForerunnerRequests(host.node()).forgetIfOld(state, () -> keptTimes.visit(state.id()));
        boolean wasKept = deleted && forgotten && keptTimes.forget(state.id());
        long done = Math.max(0, agendaRank - state.instant()) + 1;
        if (!deleted || wasKept || done < PURGES || !forgotten) {
            long doublings = Math.min(done - 1, deleted ? PURGES - 2 : MOST_DOUBLINGS_WHILE_KEPT);
            // Time is lost when the visits move to another server, and the period of erasure must hold.
            long longest = deleted ? Long.MAX_VALUE : state.header().retention().eraseSeconds() * 1000 / 16;
            long due = scheduler.nowMillis() + Math.min(longest, FIRST_PURGE_PAUSE.toMillis() << doublings);
            host.wakeSchedule().add(new WakeSchedule.Entry(due, state.instant() + done, state.id()));
        } else {
            host.wakeSchedule().forget(state.id());
        }
        seenAlive = false;
        wakeRequest.answered();
    }
}
