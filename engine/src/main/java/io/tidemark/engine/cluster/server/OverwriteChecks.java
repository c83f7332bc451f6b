package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.Sources;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the reads of one server from giving a snapshot as it was before its source overwrote a manifest. A table that nobody reads costs nothing. */
final class OverwriteChecks {
    private static final Logger LOG = LoggerFactory.getLogger(OverwriteChecks.class);
    private static final Duration SHORTEST_GAP = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration WAIT_FOR_A_MENDING = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int RESTING_FACTOR = 5;
    private static final long NONE = -1;

    private final Scheduler scheduler;
    private final Sources.OverwriteWatch watch;
    private final Function<TableState, Optional<Boolean>> differs;
    private volatile CompletableFuture<?> check = CompletableFuture.completedFuture(true);
    private volatile long dueNanos;
    private volatile long wrongSnapshot = NONE;
    private boolean suspect;

    /** @param differs compares a state's latest instant with the source, and has it mended. Empty if it cannot tell. */
    OverwriteChecks(
            Scheduler scheduler, Sources.OverwriteWatch watch, Function<TableState, Optional<Boolean>> differs) {
        this.scheduler = scheduler;
        this.watch = watch;
        this.differs = differs;
        this.dueNanos = scheduler.nanoTime() - SHORTEST_GAP.toNanos();
    }

    /** For a state that has just caught up. Throws {@code unavailable} if it differs and is not mended soon. */
    void awaitNoDifference(TableState reached, Supplier<TableState> fresh) {
        long startNanos = scheduler.nanoTime();
        TableState table = reached;
        while (isWrong(table)) {
            if (scheduler.since(startNanos).compareTo(WAIT_FOR_A_MENDING) > 0) {
                throw ErrorCode.UNAVAILABLE.error(
                        "Table '" + table.name()
                                + "' differs from its source, which seems to have overwritten a manifest. It is being mended, so try again.");
            }
            scheduler.sleep(POLL);
            table = fresh.get();
        }
    }

    private boolean isWrong(TableState table) {
        awaitCheck(beginIfDue(table));
        return isKnownWrong(table);
    }

    /** Steady reads do not wait for a check, and the first after a pause does. Returns what to wait for. */
    synchronized CompletableFuture<?> beginIfDue(TableState table) {
        Duration overdue = scheduler.since(dueNanos);
        if (check.isDone() && !overdue.isNegative()) {
            check = scheduler.start(() -> check(table));
            if (overdue.compareTo(SHORTEST_GAP) >= 0) {
                return check;
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    void awaitCheck(CompletableFuture<?> begun) {
        scheduler.awaitDone(begun, PATIENCE);
    }

    boolean isKnownWrong(TableState table) {
        return wrongSnapshot == table.snapshots().lastKey();
    }

    private void check(TableState table) {
        long startNanos = scheduler.nanoTime();
        try {
            suspect |= watch.findsASign(table);
            if (suspect && differs.apply(table).orElse(null) instanceof Boolean wrong) {
                if (!wrong && wrongSnapshot == NONE) {
                    watch.noteFalseAlarm();
                }
                wrongSnapshot = wrong ? table.snapshots().lastKey() : NONE;
                suspect = wrong;
            }
        } catch (TidemarkException e) {
            LOG.debug("The manifests of table {} will be looked at again. {}", table.name(), e.getMessage());
        } finally {
            dueNanos = scheduler.nanoTime()
                    + Math.max(
                            SHORTEST_GAP.toNanos(), scheduler.since(startNanos).toNanos() * RESTING_FACTOR);
        }
    }
}
