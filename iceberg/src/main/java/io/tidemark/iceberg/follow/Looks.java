package io.tidemark.iceberg.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.engine.source.Sources;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** One question to a catalog, which concurrent callers share. After a failure the next one waits, since the catalog's quota is its writers' too. */
final class Looks<T> {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(125);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final SharedRuns<T> runs;
    private volatile Duration pause = Duration.ZERO;
    private volatile long failedNanos;

    Looks(Scheduler scheduler, Supplier<T> load) {
        this.scheduler = scheduler;
        this.failedNanos = scheduler.nanoTime();
        this.runs = new SharedRuns<>(scheduler, Sources.GAP_OF_LOOKS, () -> afterThePause(load));
    }

    T next() {
        return scheduler.await(runs.next());
    }

    /** Nobody has asked again since it failed, as with a name that was mistyped. */
    boolean isGivenUp() {
        return pause.isPositive() && scheduler.since(failedNanos).compareTo(LONGEST_PAUSE.multipliedBy(30)) > 0;
    }

    private T afterThePause(Supplier<T> load) {
        Duration left = pause.minus(scheduler.since(failedNanos));
        if (left.isPositive()) {
            scheduler.sleep(left);
        }
        try {
            T answer = load.get();
            pause = Duration.ZERO;
            return answer;
        } catch (RuntimeException e) {
            failedNanos = scheduler.nanoTime();
            pause = pause.isZero() ? FIRST_PAUSE : Collections.min(List.of(LONGEST_PAUSE, pause.multipliedBy(2)));
            throw e;
        }
    }
}
