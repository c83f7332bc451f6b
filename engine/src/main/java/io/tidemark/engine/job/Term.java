package io.tidemark.engine.job;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** One server's term as a table's sequencer: what its jobs work with. */
public record Term(NodeContext node, Sequencer sequencer, TaskBoard board, Lifetime lifetime) {
    /** At the usual commit rate, long enough for a background record to ride along with a commit. */
    public static final Duration PATIENCE = Duration.ofMillis(400);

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
        return scheduler().await(sequencer.submit(change, Duration.ZERO));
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

    /** Waits for a condition that only the passing of records or time can bring about. */
    public void awaitCondition(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!lifetime.pause(Duration.ofMillis(50))) {
                throw ended();
            }
        }
    }

    static TidemarkException ended() {
        return ErrorCode.UNAVAILABLE.error("This server no longer sequences the table");
    }
}
