package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.follow.Overlay;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a followed table's latest state with no record and no worker. It asks the catalog and the log side by side, and lays what
 * the log lacks over it. While the table is being read and its source commits, it also looks unasked.
 */
final class SourceLooks {
    private static final Logger LOG = LoggerFactory.getLogger(SourceLooks.class);
    private static final Duration GAP_OF_POLLS = Duration.ofMillis(100);
    private static final Duration POLLING_AFTER_A_READ = Duration.ofSeconds(10);
    private static final Duration POLLING_AFTER_A_COMMIT = Duration.ofSeconds(2);

    /** The follower of a busy source has usually recorded a snapshot by then. */
    private static final Duration REMINDER_AFTER = Duration.ofSeconds(1);

    private record Seen(SourceHead head, long recordedInstant, TableState state) {}

    private static final Comparator<@Nullable Seen> NEWER = Comparator.nullsFirst(
            Comparator.comparingLong((Seen seen) -> seen.state.instant()).thenComparingLong(Seen::recordedInstant));

    private final NodeContext node;
    private final Scheduler scheduler;
    private final HostedTable table;
    private final Overlay overlay;
    private final Runnable remindFollower;
    private final AtomicBoolean polling = new AtomicBoolean();
    private final AtomicBoolean reminding = new AtomicBoolean();

    /** Only while the log lacks some of it. */
    private final AtomicReference<@Nullable Seen> newest = new AtomicReference<>();

    private volatile long readNanos;
    private volatile long lookedNanos;
    private volatile long busyUntilNanos;
    private volatile long commitNanos;
    private volatile long lastSnapshot;

    SourceLooks(NodeContext node, HostedTable table, Runnable remindFollower) {
        this.node = node;
        this.scheduler = node.scheduler();
        this.table = table;
        this.remindFollower = remindFollower;
        this.overlay = new Overlay(
                node,
                file -> table.reader().expectDebt(file),
                names -> table.execute(new FollowCommand.AskForNames(names)),
                table::fresh);
        this.busyUntilNanos = scheduler.nanoTime();
        this.commitNanos = busyUntilNanos - POLLING_AFTER_A_COMMIT.toNanos();
    }

    ObjectStore withUnrecorded(ObjectStore store) {
        return overlay.beside(store, table::known);
    }

    /** Returns whether the log lacked a snapshot that the last look had. */
    boolean forget() {
        return newest.getAndSet(null) != null;
    }

    /**
     * Has all that the source and the log had acknowledged before the call. Empty if that needs the follower.
     *
     * @param ifSlow runs if it goes on waiting for a write, which the follower may do without
     */
    Optional<TableState> fresh(Runnable ifSlow) {
        readNanos = scheduler.nanoTime();
        TableState before = table.known();
        CompletableFuture<TableState> confirming = scheduler.fork(table::fresh);
        SourceHead head = look(before);
        if (!scheduler.awaitDone(confirming, Duration.ZERO) && mayBeLaidOver(before, head)) {
            scheduler.start(() -> attempt(() -> layOver(before, head)));
        }
        TableState recorded = scheduler.await(confirming);
        // The follower may have got past this look. Only a later one tells that from a source that has gone back.
        boolean overtaken =
                !recorded.snapshots().lastKey().equals(before.snapshots().lastKey())
                        && !(SnapshotInstants.isKeptAfter(
                                        before, recorded.snapshots().lastKey())
                                && mayBeLaidOver(recorded, head));
        Optional<TableState> found = layOver(recorded, overtaken ? look(recorded) : head, () -> {
            ifSlow.run();
            return true;
        });
        pollWhileBusy();
        return found;
    }

    /** The newest state at hand. It makes no request. */
    TableState known() {
        TableState recorded = table.known();
        return newest.get() instanceof Seen seen && seen.state.instant() > recorded.instant() ? seen.state : recorded;
    }

    /** A later state with an unrecorded snapshot that a read has named, if the last look has it. */
    Optional<TableState> withNamed(TableState recorded, long instant) {
        return Optional.ofNullable(newest.get())
                .filter(seen -> mayBeLaidOver(recorded, seen.head))
                .flatMap(seen -> seen.recordedInstant >= recorded.instant()
                        ? Optional.of(seen.state)
                        : attempt(() -> layOver(recorded, seen.head)))
                .filter(state -> state.snapshots().containsKey(instant));
    }

    static Optional<TableState> attempt(Supplier<Optional<TableState>> work) {
        try {
            return work.get();
        } catch (TidemarkException e) {
            LOG.debug("A read waits for the follower, which reports what lasts. {}", e.getMessage());
            return Optional.empty();
        }
    }

    private static boolean mayBeLaidOver(TableState recorded, SourceHead head) {
        return head.sequenceOf(head.current())
                >= Math.max(
                        1,
                        head.sequenceOf(
                                Objects.requireNonNull(followingOf(recorded).position())));
    }

    private SourceHead look(TableState state) {
        lookedNanos = scheduler.nanoTime();
        return node.sources().look(followingOf(state).source());
    }

    private Optional<TableState> layOver(TableState recorded, SourceHead head) {
        return layOver(recorded, head, () -> false);
    }

    private Optional<TableState> layOver(TableState recorded, SourceHead head, BooleanSupplier goesOnWaiting) {
        Optional<TableState> found = overlay.on(recorded, head, goesOnWaiting);
        found.ifPresent(state -> note(new Seen(head, recorded.instant(), state)));
        return found;
    }

    private void note(Seen seen) {
        long snapshot = seen.state.snapshots().lastKey();
        if (snapshot > lastSnapshot) {
            long now = scheduler.nanoTime();
            // One commit now and then is not worth a poll.
            if (lastSnapshot > 0 && now - commitNanos < POLLING_AFTER_A_COMMIT.toNanos()) {
                busyUntilNanos = now + POLLING_AFTER_A_COMMIT.toNanos();
            }
            commitNanos = lastSnapshot > 0 ? now : commitNanos;
            lastSnapshot = snapshot;
        }
        if (seen.state.instant() > seen.recordedInstant) {
            newest.accumulateAndGet(seen, BinaryOperator.maxBy(NEWER));
            remindSoon();
        }
    }

    /** A snapshot that a read has named must be recorded before its source expires it, also if the table rests. */
    private void remindSoon() {
        if (newest.get() instanceof Seen due && reminding.compareAndSet(false, true)) {
            scheduler.after(REMINDER_AFTER, () -> {
                boolean lacking = table.known().instant() < due.state.instant();
                if (lacking) {
                    remindFollower.run();
                }
                if (!lacking || !wasReadLately()) {
                    newest.compareAndSet(due, null);
                }
                reminding.set(false);
                remindSoon();
            });
        }
    }

    private void pollWhileBusy() {
        if (isWorthPolling() && polling.compareAndSet(false, true)) {
            scheduler.after(GAP_OF_POLLS, this::poll);
        }
    }

    private boolean isWorthPolling() {
        return busyUntilNanos - scheduler.nanoTime() > 0 && wasReadLately();
    }

    private boolean wasReadLately() {
        return scheduler.since(readNanos).compareTo(POLLING_AFTER_A_READ) < 0;
    }

    private void poll() {
        try {
            while (isWorthPolling() && Overlay.mayServe(table.known())) {
                Duration left = GAP_OF_POLLS.minus(scheduler.since(lookedNanos));
                if (left.isPositive()) {
                    scheduler.sleep(left);
                } else {
                    TableState recorded = table.known();
                    SourceHead head = look(recorded);
                    scheduler.start(() -> attempt(() -> layOver(recorded, head)));
                }
            }
        } catch (TidemarkException e) {
            LOG.debug("Polling ends until the next read. {}", e.getMessage());
        } finally {
            polling.set(false);
        }
    }

    private static Following followingOf(TableState state) {
        return Objects.requireNonNull(state.following());
    }
}
