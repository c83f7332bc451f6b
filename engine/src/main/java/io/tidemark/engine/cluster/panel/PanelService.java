package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** One server's part in the panel, which all its tables share. */
public final class PanelService implements AutoCloseable {
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LONGEST_LEAVING = Duration.ofSeconds(1);

    final Scheduler scheduler;
    final PanelRecords records;
    final PanelCalls calls;
    final Announcer announcer;
    /** Such a store answers sooner than another node would, so it has no panel. */
    final boolean storeIsNear;

    final Panelist panelist;
    private final ServerDirectory directory;
    private final Seating seating;
    private final Lifetime lifetime;
    private final Neighbours neighbours;
    private final AtomicBoolean reviewing = new AtomicBoolean();
    private volatile boolean started;
    private volatile boolean metAServer;

    public PanelService(NodeContext node, String url, Neighbours neighbours) {
        this.neighbours = neighbours;
        scheduler = node.scheduler();
        storeIsNear = node.store().distance().near();
        lifetime = new Lifetime(scheduler);
        directory = new ServerDirectory(node.store());
        panelist = new Panelist(node);
        records = new PanelRecords(node.store(), scheduler);
        calls = new PanelCalls(node, url, panelist);
        announcer = new Announcer(records, calls, scheduler, storeIsNear ? List::of : directory::urls);
        seating = new Seating(records, calls, announcer, scheduler, neighbours);
    }

    public void start() {
        meet(directory.urls().stream());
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
                lifetime.attempt("Reviewing the panel", this::review);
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

    private void review() {
        meet(neighbours.servers().get().stream());
        if (!storeIsNear) {
            seating.review();
        }
        meet(records.known().seats().stream().filter(Panel.Seat::server).map(Panel.Seat::url));
    }

    public Message.Roll answer(Message.ToPanelist message) {
        metAServer = true;
        return panelist.answer(message);
    }

    /** Whether it has never known of another. */
    boolean isOnlyServer() {
        return !metAServer;
    }

    private void meet(Stream<String> servers) {
        if (!servers.allMatch(calls.ownSeat().url()::equals)) {
            metAServer = true;
        }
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
