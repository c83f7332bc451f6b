package io.tidemark.engine.lookup;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Holds a read that needs more unsettled keys than a server may have, until settling has made room. */
final class TailWait {
    /** Enough for a takeover and a round after it. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

    /** Each holds one of the server's places, which other tables' reads need too. */
    private static final int MOST_WAITING = 32;

    private final Scheduler scheduler;
    private final TableSource source;
    private final long mostKeys;
    private final AtomicInteger waiting = new AtomicInteger();

    /** All reads share one request, which may outlast them. */
    private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(true);

    TailWait(Scheduler scheduler, TableSource source, long mostKeys) {
        this.scheduler = scheduler;
        this.source = source;
        this.mostKeys = mostKeys;
    }

    /** The tail of the state that it returns is still too long if there is no worker, if too many wait, or if the time ran out. */
    TableState forRoom(TableState first, long instant) {
        try {
            return waiting.incrementAndGet() > MOST_WAITING ? first : awaitRoom(first, instant);
        } finally {
            waiting.decrementAndGet();
        }
    }

    private TableState awaitRoom(TableState first, long instant) {
        long startNanos = scheduler.nanoTime();
        TableState state = first;
        boolean hope = true;
        while (hope && isTooLong(state, instant) && scheduler.since(startNanos).compareTo(PATIENCE) < 0) {
            CompletableFuture<Boolean> settled = ask(instant);
            hope = !scheduler.awaitDone(settled, LOOK_INTERVAL)
                    || (settled.state() == Future.State.SUCCESS && settled.resultNow());
            state = source.fresh();
        }
        return state;
    }

    private boolean isTooLong(TableState state, long instant) {
        return state.tail().keyCount() > mostKeys
                && state.tail().unsettledBy(instant)
                && state.tail().between(TableView.settledInstant(state), instant).stream()
                                .mapToLong(TailCommit::keyCount)
                                .sum()
                        > mostKeys;
    }

    private synchronized CompletableFuture<Boolean> ask(long instant) {
        if (request.isDone()) {
            request = scheduler.fork(() -> source.settle(instant, true));
        }
        return request;
    }
}
