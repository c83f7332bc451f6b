package io.tidemark.engine.job;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Signal;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One server's term as a table's sequencer: what its jobs work with.
 *
 * @param readBack throws if a change that is about to be recorded names an object that cannot be read
 */
public record Term(
        NodeContext node,
        Sequencer sequencer,
        TaskBoard board,
        Lifetime lifetime,
        RoundQueues queues,
        LostFiles lostFiles,
        Backfills backfills,
        ReadFaults readFaults,
        Consumer<Change> readBack,
        Supplier<TimeUnits> timeUnits) {
    /** At the usual commit rate, long enough for a background record to ride along with a commit. */
    public static final Duration PATIENCE = Duration.ofMillis(400);

    public Term(
            NodeContext node,
            Sequencer sequencer,
            TaskBoard board,
            Lifetime lifetime,
            RoundQueues queues,
            Consumer<Change> readBack,
            Supplier<TimeUnits> timeUnits) {
        this(
                node,
                sequencer,
                board,
                lifetime,
                queues,
                new LostFiles(),
                new Backfills(),
                new ReadFaults(node),
                readBack,
                timeUnits);
    }

    public TableState state() {
        return sequencer.state();
    }

    public Scheduler scheduler() {
        return node.scheduler();
    }

    public Settings settings() {
        return node.settings();
    }

    public Outcome record(Change change) {
        return record(change, () -> {});
    }

    /** @param premise as for the sequencer */
    public Outcome record(Change change, Runnable premise) {
        readBack.accept(change);
        return scheduler().await(sequencer.submit(change, Duration.ZERO, premise));
    }

    /** In one slot. They name no objects. */
    public void recordTogether(List<Change> changes) {
        sequencer.submitTogether(changes, Duration.ZERO).forEach(scheduler()::await);
    }

    /** The state once everything submitted so far is decided, on a sequencer that has not been fenced. */
    public TableState confirmedState() {
        return scheduler().await(sequencer.flush()).state();
    }

    /** The rows for each task that spread a job over all slots, a few tasks each, but not thinly. */
    public long taskRows(long totalRows) {
        long most = settings().taskRows();
        return Math.clamp(totalRows / (4L * Math.max(1, board.slots())), Math.max(1, most / 16), most);
    }

    /**
     * The rows for each task of a step that holds them all in memory. Each task of the next step reads from all of these, so a low
     * setting makes only a few.
     */
    public int shuffleRows(long totalRows) {
        long few = Math.min(Settings.DEFAULT.taskRows() / 8, totalRows / 4);
        return Math.toIntExact(Math.max(Math.ceilDiv(settings().taskRows(), 8), few));
    }

    /** Raised by each batch of records and by the term's end. A job raises it when it changes what another waits for. */
    public Signal changes() {
        return sequencer.changes();
    }

    /** Waits for a condition that only {@link #changes} can bring about. */
    public void awaitCondition(BooleanSupplier condition) {
        boolean met;
        do {
            met = awaitCondition(Duration.ofDays(1), condition);
        } while (!met);
    }

    /** Returns false if the time runs out first. */
    public boolean awaitCondition(Duration longest, BooleanSupplier condition) {
        return changes().await(scheduler(), longest, () -> {
            if (condition.getAsBoolean()) {
                return true;
            }
            if (!lifetime.alive()) {
                throw ended();
            }
            return false;
        });
    }

    /** This term's life, for steps that take their turns with those of other tables. */
    public Lifetime rounds(RoundQueues.Kind kind) {
        return lifetime.timedBy((delay, round) -> {
            // A build waits for its table's indexing, and has a thread anyway.
            if (kind == RoundQueues.Kind.INDEXING
                    && state().indexes().values().stream().anyMatch(Index::building)) {
                scheduler().after(delay, round);
            } else {
                queues.of(kind).after(delay, round);
            }
        });
    }

    /** For a step of {@linkplain RoundQueues.Kind#INDEXING indexing}. */
    public Signal.Watch whenever(String what, BooleanSupplier due, Duration pause, Runnable step) {
        return whenever(RoundQueues.Kind.INDEXING, what, due, pause, step);
    }

    /**
     * Runs a step again and again while it is due, and holds no thread while it is not. The test runs after each batch on
     * the sequencer's thread, so it must be cheap.
     *
     * @param pause the least time between two steps
     */
    public Signal.Watch whenever(
            RoundQueues.Kind kind, String what, BooleanSupplier due, Duration pause, Runnable step) {
        return changes().watch(new RecurringJob(rounds(kind), what, due, pause, step)::startIfDue);
    }

    public static TidemarkException ended() {
        return ErrorCode.UNAVAILABLE.error("This server no longer sequences the table");
    }
}
