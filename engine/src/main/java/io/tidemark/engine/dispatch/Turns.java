package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;

/** Shares a lone slot over time. Upkeep follows each task of a build, with one task and then more until it has had its share. */
final class Turns {
    /** The time since a build's last task began may have been mostly idle. */
    private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(30).toNanos();

    private boolean buildWasLast;
    private long turnBeganNanos;
    private long upkeepsTurnNanos;

    boolean isUpkeeps(long nowNanos) {
        return buildWasLast || nowNanos - turnBeganNanos < upkeepsTurnNanos;
    }

    void given(Lane lane, int upkeepTenths, long nowNanos) {
        if (lane == Lane.BUILD) {
            buildWasLast = true;
            turnBeganNanos = nowNanos;
        } else if (lane == Lane.UPKEEP && buildWasLast) {
            buildWasLast = false;
            upkeepsTurnNanos =
                    Math.min(LONGEST_TURN_NANOS, (nowNanos - turnBeganNanos) / (10 - upkeepTenths) * upkeepTenths);
            turnBeganNanos = nowNanos;
        }
    }
}
