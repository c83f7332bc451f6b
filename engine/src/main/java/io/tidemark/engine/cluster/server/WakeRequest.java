package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.rpc.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The call for a sleeping table to get a sequencer. It goes to the table's home, and falls to this server if that is slow. */
final class WakeRequest {
    private static final Duration HOMES_TURN = Duration.ofSeconds(1);

    private final Host host;
    private final Scheduler scheduler;
    private final String tableId;
    private final Runnable onCall;
    private @Nullable Long ownTurnNanos;

    WakeRequest(Host host, String tableId, Runnable onCall) {
        this.onCall = onCall;
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.tableId = tableId;
    }

    void callHome() {
        String home = host.placement().homeOf(tableId);
        if (home.equals(host.url())) {
            callHere();
        } else if (call(HOMES_TURN)) {
            scheduler.startForAll(() -> {
                try {
                    new Message.Wake(tableId).send(host.node().transport(), home, HOMES_TURN, Boolean.class);
                } catch (TidemarkException away) {
                    callHere();
                }
            });
        }
    }

    void callHere() {
        call(Duration.ZERO);
    }

    synchronized boolean pending() {
        return ownTurnNanos != null;
    }

    synchronized boolean ownTurn() {
        return ownTurnNanos != null && scheduler.nanoTime() - ownTurnNanos >= 0;
    }

    synchronized void answered() {
        ownTurnNanos = null;
    }

    /** Returns false if there was a call already that is no later. */
    private boolean call(Duration delay) {
        synchronized (this) {
            long turn = scheduler.nanoTime() + delay.toNanos();
            if (ownTurnNanos != null && ownTurnNanos - turn <= 0) {
                return false;
            }
            ownTurnNanos = turn;
        }
        scheduler.startForAll(onCall);
        return true;
    }
}
