package io.tidemark.engine.read;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the time that a distant store takes to confirm the end of the log: meanwhile the lookup runs on the state that
 * is known already. That run's answer is thrown away. The real one only finds its reads done or under way.
 */
final class HeadStart {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);

    /** A quicker confirmation is not worth doing any work twice. */
    private static final Duration SLOW_CONFIRMATION = Duration.ofMillis(25);

    private final TableSource source;
    private final Fanout fanout;
    private final Scheduler scheduler;
    private volatile boolean slow;

    HeadStart(TableSource source, Fanout fanout, Scheduler scheduler) {
        this.source = source;
        this.fanout = fanout;
        this.scheduler = scheduler;
    }

    /** Returns {@link TableSource#fresh}. If that has been slow, another thread runs {@code early} meanwhile. */
    TableState fresh(Consumer<TableState> early) {
        if (slow) {
            fanout.startIfFree(() -> {
                try {
                    early.accept(source.known());
                } catch (RuntimeException e) {
                    LOG.debug("A head start failed; the real lookup reports its own errors", e);
                }
            });
        }
        long startNanos = scheduler.nanoTime();
        TableState state = source.fresh();
        slow = scheduler.since(startNanos).compareTo(SLOW_CONFIRMATION) > 0;
        return state;
    }
}
