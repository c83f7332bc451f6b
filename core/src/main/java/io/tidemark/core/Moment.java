package io.tidemark.core;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A reading of both clocks, since a machine that was suspended has often kept only its wall clock going. */
public record Moment(long nanos, long millis) {
    public static Moment now(Scheduler scheduler) {
        return new Moment(scheduler.nanoTime(), scheduler.nowMillis());
    }

    /** It is too high after the wall clock has jumped. */
    public Duration age(Scheduler scheduler) {
        return Collections.max(
                List.of(scheduler.since(nanos), Duration.ofMillis(Math.abs(scheduler.nowMillis() - millis))));
    }
}
