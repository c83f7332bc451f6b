package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.ServerDirectory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One server's part in the panel, which all its tables share. By default it asks none and seats none. It still tells any panel that
 * the store records of its news, since other servers may rely on that.
 */
public final class PanelService implements AutoCloseable {
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LONGEST_LEAVING = Duration.ofSeconds(1);

    final Scheduler scheduler;
    final PanelRecords records;
    final PanelCalls calls;
    final Announcer announcer;
    /** Such a store answers sooner than another node would, so it has no panel. */
    final boolean storeIsNear;

    final boolean asksPanel;

    final Panelist panelist;
    private final Seating seating;
    private final Lifetime lifetime;
    private final AtomicBoolean reviewing = new AtomicBoolean();
    private volatile boolean started;

    public PanelService(NodeContext node, String url, Neighbours neighbours) {
        scheduler = node.scheduler();
        storeIsNear = node.store().distance().near();
        asksPanel = node.trustsClocks() && !storeIsNear;
        lifetime = new Lifetime(scheduler);
        panelist = new Panelist(node);
        records = new PanelRecords(node.store(), scheduler);
        calls = new PanelCalls(node, url, panelist);
        announcer = new Announcer(records, calls, scheduler, new ServerDirectory(node.store())::urls, asksPanel);
        seating = new Seating(records, calls, announcer, scheduler, neighbours);
    }

    public void start() {
        if (!asksPanel) {
            return;
        }
        long startNanos = scheduler.nanoTime();
        started = true;
        // Nodes that start together find each other within seconds.
        lifetime.repeat(
                "Reviewing the panel",
                () -> scheduler.since(startNanos).compareTo(IDLE_INTERVAL) < 0 ? Seating.INTERVAL : IDLE_INTERVAL,
                this::reviewSoon);
    }

    /** For a read that had to do without the panel. */
    void reviewSoon() {
        if (started && lifetime.alive() && !reviewing.get() && !reviewing.getAndSet(true)) {
            scheduler.after(Duration.ZERO, () -> {
                lifetime.attempt("Reviewing the panel", seating::review);
                scheduler.after(Seating.INTERVAL.dividedBy(2), () -> reviewing.set(false));
            });
        }
    }

    /** For a server that is to depose a sequencer which it cannot reach, and whose panels it would have to outlast. Never waits. */
    public void callTruce() {
        if (!storeIsNear) {
            scheduler.start(() -> lifetime.attempt("Dissolving the panel", seating::callTruce));
        }
    }

    public Message.Roll answer(Message.ToPanelist message) {
        return panelist.answer(message);
    }

    @Override
    public void close() {
        lifetime.end();
        if (records.known().seats().contains(calls.ownSeat())) {
            scheduler.awaitDone(
                    scheduler.start(() -> lifetime.attempt("Leaving the panel", seating::leave)), LONGEST_LEAVING);
        }
        panelist.close();
    }
}
