package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Leadership;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Closes an open table that has been idle for long enough, after putting it to rest if this server is its sequencer. */
final class Closing {
    /** A table that is slow to load stays open for this many times as long. */
    private static final int IDLE_PER_LOAD_TIME = 20;

    /** Closing runs a round of upkeep, so whoever has put upkeep off has put that off too. */
    private static final int CLOSINGS_PER_UPKEEP = 12;

    private static final Duration PAUSE_AFTER_FAILING = Duration.ofSeconds(2);
    private static final Duration PAUSE_FOR_CLIENT_FILES = Duration.ofMinutes(1);

    private final Host host;
    private final Scheduler scheduler;
    private final HostedTable table;
    private final AtomicBoolean underWay = new AtomicBoolean();
    private volatile long notBeforeNanos;

    Closing(Host host, HostedTable table) {
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.table = table;
        this.notBeforeNanos = scheduler.nanoTime() + PAUSE_AFTER_FAILING.toNanos();
    }

    /**
     * Returns whether the table is on its way out. A request may still keep it.
     *
     * @param roomIsShort then it does not stay open for what may come
     */
    boolean beginIfIdle(boolean roomIsShort) {
        long uses = table.usage().uses();
        if (!underWay.get()
                && scheduler.nanoTime() - notBeforeNanos >= 0
                && idle(roomIsShort)
                && !underWay.getAndSet(true)) {
            scheduler.start(() -> {
                notBeforeNanos = scheduler.nanoTime() + PAUSE_AFTER_FAILING.toNanos();
                host.lifetime().attempt("Closing a table", () -> close(uses));
                underWay.set(false);
            });
        }
        return underWay.get();
    }

    private boolean idle(boolean roomIsShort) {
        Settings settings = host.node().settings();
        Duration least =
                Duration.ofMillis(Math.max(settings.idleMillis(), settings.upkeepMillis() / CLOSINGS_PER_UPKEEP));
        Duration idle = table.usage().idleFor();
        if (idle.compareTo(least) < 0
                || table.watch().isAwaited()
                || table.watch().isMigrating()) {
            return false;
        }
        if (!table.timeline().loaded() || table.dropped()) {
            return true;
        }
        TableState state = table.known();
        Duration loadTime = Objects.requireNonNullElse(table.watch().loadTime(), Duration.ZERO);
        boolean needed = table.takeovers().leadership().orElse(null) instanceof Leadership leader
                ? Hibernation.mustStayOpen(leader) || leader.jobs().takesDigests()
                : !state.leader().asleep()
                        && (state.leader().url().equals(host.url())
                                || host.placement().keeps(state.id()));
        Duration patience =
                Collections.max(List.of(loadTime.multipliedBy(IDLE_PER_LOAD_TIME), Hibernation.patienceFor(state)));
        return !needed && (roomIsShort || (!table.source().wasReadLately() && idle.compareTo(patience) >= 0));
    }

    private void close(long uses) {
        Optional<Leadership> leading = table.takeovers().leadership().filter(_ -> !table.dropped());
        if (leading.isEmpty()) {
            if (table.usage().closeUnlessUsedSince(uses)) {
                table.release();
            }
            return;
        }
        Hibernation hibernation = new Hibernation(host, table.timeline());
        TableState before = table.known();
        if (hibernation.awaitsClientFiles(before)) {
            notBeforeNanos = scheduler.nanoTime() + PAUSE_FOR_CLIENT_FILES.toNanos();
            return;
        }
        boolean tidied = hibernation.tidy(leading.get());
        if (before.following() != null) {
            leading.get().follower().lookBeforeResting();
        }
        TableState after = table.known();
        // A round of compaction is bounded, so one that did something may have left more.
        boolean compacted = after.history().tailMap(before.instant(), false).values().stream()
                .anyMatch(event -> event.kind() == Event.Kind.COMPACT);
        if (!compacted
                && !Hibernation.mustStayOpen(leading.get())
                && table.usage().closeUnlessUsedSince(uses)) {
            try {
                hibernation.leave(leading.get(), tidied);
            } finally {
                table.release();
            }
        }
    }
}
