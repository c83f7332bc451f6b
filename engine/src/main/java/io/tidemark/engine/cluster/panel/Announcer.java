package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.rpc.Message;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees to it that no reader can miss a slot which its sequencer would not tell of: a fence, or one that is not yet published. */
final class Announcer {
    private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);
    /** A clock that jumps ahead cuts one step short, and one is to spare. */
    private static final int STEPS_PER_LEASE = 5;

    private static final int PARALLEL_CALLS = 64;

    private final PanelRecords records;
    private final PanelCalls calls;
    private final Scheduler scheduler;
    private final Supplier<List<String>> servers;
    private final boolean keepsPanel;
    private long awaitedGeneration;
    private CompletableFuture<Boolean> forerunnerEnded = new CompletableFuture<>();

    /**
     * @param servers those that may have a seat in a panel of which this process has never heard
     * @param keepsPanel this server asks a panel, and has a {@link Seating} that replaces one
     */
    Announcer(
            PanelRecords records,
            PanelCalls calls,
            Scheduler scheduler,
            Supplier<List<String>> servers,
            boolean keepsPanel) {
        this.keepsPanel = keepsPanel;
        this.servers = servers;
        this.records = records;
        this.calls = calls;
        this.scheduler = scheduler;
    }

    /** The slot must be stored by now. Readers then find it there when they begin with a later panel. */
    void announce(String tableId, long slot) {
        Panel panel = records.latest();
        while (!panel.seats().isEmpty() && !calls.tellOne(panel.seats(), new Message.Announce(tableId, slot))) {
            panel = dissolve(panel);
        }
        awaitForerunner(panel);
        if (!keepsPanel && panel.unsealed() != null) {
            Panel none = panel.next(List.of());
            scheduler.start(() -> recordEnd(none));
        }
    }

    /** Where no server keeps a panel, every later process would else wait for the leases of the last. */
    private void recordEnd(Panel none) {
        try {
            records.propose(none);
        } catch (TidemarkException e) {
            LOG.debug("The next announcement records the panel's end: {}", e.getMessage());
        }
    }

    /** A panel whose record was lost just before this process looked has its leases still. One of its seats is a server's. */
    void outlastLostPanel(Message.Announce news) {
        Duration longest = SeatLease.LENGTH.plus(SeatLease.LENGTH.dividedBy(STEPS_PER_LEASE));
        if (!keepsPanel || records.watchedFor().compareTo(longest) >= 0) {
            return;
        }
        List<String> urls = servers.get();
        if (!scheduler.map(urls, PARALLEL_CALLS, url -> calls.send(url, news)).stream()
                .allMatch(Optional::isPresent)) {
            scheduler.sleep(Collections.max(List.of(Duration.ZERO, longest.minus(records.watchedFor()))));
        }
    }

    /** Returns the latest panel. */
    Panel dissolve(Panel silent) {
        LOG.info("No node of the panel answers, so reads will ask the store");
        records.propose(silent.dissolved());
        return records.latest();
    }

    /** Returns once no earlier panel can answer a read. */
    void awaitForerunner(Panel panel) {
        if (panel.unsealed() instanceof List<Panel.Seat> seats) {
            scheduler.await(endOf(panel.generation() - 1, seats));
        }
    }

    private synchronized CompletableFuture<Boolean> endOf(long generation, List<Panel.Seat> seats) {
        if (generation >= awaitedGeneration) {
            CompletableFuture<Boolean> ended = new CompletableFuture<>();
            scheduler.start(() -> {
                if (calls.tellOne(seats, new Message.Seal(generation))) {
                    ended.complete(true);
                }
            });
            scheduler.start(() -> {
                for (int step = 0; step <= STEPS_PER_LEASE; step++) {
                    scheduler.awaitDone(ended, SeatLease.LENGTH.dividedBy(STEPS_PER_LEASE));
                }
                ended.complete(true);
            });
            awaitedGeneration = generation + 1;
            forerunnerEnded = ended;
        }
        return forerunnerEnded;
    }
}
