package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;

/** Tasks of a like size, whose usual duration shows which one is slow. Guarded by the board. */
public final class TaskGroup {
    private static final int SLOW_FACTOR = 3;
    private static final long MIN_SLOW_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long UNKNOWN_SLOW_NANOS = Duration.ofSeconds(60).toNanos();

    final Lane lane;
    final boolean brief;
    private long finished;
    private long totalNanos;

    public TaskGroup(Lane lane) {
        this(lane, false);
    }

    /** @param brief a few short tasks, which go ahead of a lane's long rounds */
    public TaskGroup(Lane lane, boolean brief) {
        this.lane = lane;
        this.brief = brief;
    }

    void finished(long nanos) {
        finished++;
        totalNanos += nanos;
    }

    boolean slow(long nanos) {
        return nanos
                > (finished == 0 ? UNKNOWN_SLOW_NANOS : Math.max(MIN_SLOW_NANOS, SLOW_FACTOR * totalNanos / finished));
    }
}
