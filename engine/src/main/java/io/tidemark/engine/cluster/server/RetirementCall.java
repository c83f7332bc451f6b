package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.store.health.RetiredStores;
import java.time.Duration;

/** Makes every resting table due once a store has been retired, since only a sequencer mends what was in it. */
final class RetirementCall {
    /** By then every server knows, and lets no table rest that it has not mended. */
    private static final Duration DELAY = Duration.ofSeconds(8);

    private final Host host;
    private volatile int known;
    private volatile long knownSinceNanos;
    private volatile int called;

    RetirementCall(Host host) {
        this.host = host;
    }

    void makeIfDue() {
        Scheduler scheduler = host.node().scheduler();
        int retired = RetiredStores.of(host.node().store().health()).count();
        if (retired > known) {
            known = retired;
            knownSinceNanos = scheduler.nanoTime();
        }
        String occasion = "retired-" + retired;
        if (retired > called
                && scheduler.since(knownSinceNanos).compareTo(DELAY) >= 0
                && host.placement().isHome(occasion)
                && host.lifetime()
                        .attempt(
                                "Waking tables after a retirement",
                                () -> host.wakeSchedule().makeAllDueOnce(occasion, scheduler))) {
            called = retired;
        }
    }
}
