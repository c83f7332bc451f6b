package io.tidemark.engine.cluster.server;

import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.lookup.Recovery;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.store.health.Standing;
import java.util.concurrent.atomic.AtomicBoolean;

/** Has a run rebuilt on which the store keeps failing a table's readers. Finding out takes seconds, so none of them waits. */
final class FailedReads {
    private final Host host;
    private final TableSource table;
    private final WakeRequest wakeRequest;
    private final ReadFaults faults;
    private final AtomicBoolean inquiring = new AtomicBoolean();

    FailedReads(Host host, TableSource table, WakeRequest wakeRequest) {
        this.wakeRequest = wakeRequest;
        this.host = host;
        this.table = table;
        this.faults = new ReadFaults(host.node());
    }

    void note(TidemarkException failure) {
        // Only a sequencer rebuilds the runs of a store that is away.
        if (StoreFault.unreadIn(failure)
                        .filter(location -> host.node().store().health().standingOf(location) == Standing.AWAY)
                        .isPresent()
                && table.known().leader().asleep()) {
            wakeRequest.callHome();
        }
        if (ReadFaults.isOne(failure) && inquiring.compareAndSet(false, true)) {
            host.node().scheduler().start(() -> {
                host.lifetime()
                        .attempt(
                                "Looking into a failed read",
                                () -> faults.behind(failure, table.known())
                                        .ifPresent(damage ->
                                                new Recovery(table).reportRuns(table.fresh(), damage.location())));
                inquiring.set(false);
            });
        }
    }
}
