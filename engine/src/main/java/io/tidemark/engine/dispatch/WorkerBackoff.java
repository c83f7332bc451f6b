package io.tidemark.engine.dispatch;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.rpc.Failure;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a worker is set aside, for failing a task that another then did, or for hanging on it. It gets only tasks that all others have
 * failed, for twice as long each time. Guarded by the board.
 */
final class WorkerBackoff {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerBackoff.class);
    private static final Duration FIRST_TIME = Duration.ofSeconds(10);
    private static final Duration HUNG_AFTER = Duration.ofMinutes(1);
    private static final int MOST_DOUBLINGS = 5;
    private static final int TASKS_TO_BE_FORGIVEN = 16;

    private final String worker;
    private @Nullable String reason;
    private long untilNanos;
    private int doublings;
    private int tasksSince;
    private @Nullable Long lastDoneNanos;

    WorkerBackoff(String worker) {
        this.worker = worker;
    }

    void setAside(Failure failure, long nowNanos) {
        if (isAside(nowNanos)) {
            return;
        }
        Duration time = FIRST_TIME.multipliedBy(1L << doublings);
        reason = failure.toException().getMessage();
        untilNanos = nowNanos + time.toNanos();
        doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
        tasksSince = 0;
        LOG.warn(
                "Worker {} is set aside for {} s, as another did a task that it could not: {}",
                worker,
                time.toSeconds(),
                reason);
    }

    /** For a worker that has been at one task since then, which another has done meanwhile. */
    void outrun(long startNanos, long nowNanos) {
        long quietSinceNanos = lastDoneNanos instanceof Long done && done - startNanos > 0 ? done : startNanos;
        if (nowNanos - quietSinceNanos > HUNG_AFTER.toNanos()) {
            setAside(new Failure(ErrorCode.UNAVAILABLE, "It has finished no task for a minute", null), nowNanos);
        }
    }

    void didTask(long nowNanos) {
        lastDoneNanos = nowNanos;
        if (++tasksSince == TASKS_TO_BE_FORGIVEN) {
            doublings = 0;
        }
    }

    boolean isAside(long nowNanos) {
        return reason != null && nowNanos - untilNanos < 0;
    }

    Optional<String> reason(long nowNanos) {
        return Optional.ofNullable(isAside(nowNanos) ? reason : null);
    }
}
