package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.rpc.Message;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the panel to nodes that answer. A server takes a free seat itself, and one that is alone adds a worker. */
final class Seating {
    static final Duration INTERVAL = Duration.ofMillis(500);
    private static final int MOST_SEATS = 3;
    /** A panel of one would rest on that node's clock whenever it is frozen. */
    private static final int FEWEST_SEATS = 2;

    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

    /** Long enough for a server that is cut off to take a table over. Each new panel would cost it another lease. */
    private static final Duration TRUCE = Duration.ofSeconds(8);

    private final PanelRecords records;
    private final PanelCalls calls;
    private final Announcer announcer;
    private final Scheduler scheduler;
    private final Neighbours neighbours;

    private volatile boolean left;
    private volatile @Nullable Long truceNanos;
    private long judgedGeneration;
    private boolean missedOne;
    private Duration pause = Duration.ZERO;
    private long changedNanos;

    Seating(PanelRecords records, PanelCalls calls, Announcer announcer, Scheduler scheduler, Neighbours neighbours) {
        this.records = records;
        this.calls = calls;
        this.announcer = announcer;
        this.scheduler = scheduler;
        this.neighbours = neighbours;
        this.changedNanos = scheduler.nanoTime();
    }

    /** Called by one thread at a time. It makes no request to the store while the panel is as it should be. */
    void review() {
        if (left) {
            return;
        }
        Panel panel = records.known();
        calls.forgetBefore(panel.generation());
        if (isInTruce(panel)) {
            return;
        }
        Map<Panel.Seat, Message.Roll> present = callRoll(panel, panel.seats());
        present.keySet().retainAll(panel.seats());
        boolean sealed = present.values().stream().anyMatch(Message.Roll::sealed);
        boolean missedBefore = missedOne;
        missedOne = present.size() < panel.seats().size();
        List<Panel.Seat> wanted = filled(panel, present.keySet());
        if ((sealed || panel.unsealed() != null || !wanted.equals(panel.seats()))
                && records.latest().equals(panel)
                // A single miss may be this server's own pause.
                && (!missedOne || missedBefore)
                && !left
                && takeTurn()) {
            replace(panel, wanted);
        }
    }

    /** Does without a panel for a while, and has the other servers do so too. */
    void callTruce() {
        truceNanos = scheduler.nanoTime();
        Panel panel = records.latest();
        announcer.awaitForerunner(panel.seats().isEmpty() ? panel : announcer.dissolve(panel));
    }

    /** A panel that was dissolved though one of its nodes answers shows that some server is cut off. */
    private boolean isInTruce(Panel panel) {
        if (panel.unsealed() instanceof List<Panel.Seat> seats
                && judgedGeneration != panel.generation()
                && !Collections.disjoint(callRoll(panel, seats).keySet(), seats)) {
            truceNanos = scheduler.nanoTime();
        }
        judgedGeneration = panel.generation();
        return panel.seats().isEmpty()
                && truceNanos instanceof Long since
                && scheduler.since(since).compareTo(TRUCE) < 0;
    }

    /** So that the others need not find this server silent, nor a later start wait for its lease. */
    void leave() {
        left = true;
        Panel.Seat own = calls.ownSeat();
        for (Panel panel = records.known(); panel.seats().contains(own); panel = records.known()) {
            List<Panel.Seat> others =
                    panel.seats().stream().filter(seat -> !seat.equals(own)).toList();
            replace(panel, others.size() < FEWEST_SEATS ? List.of() : others);
        }
    }

    private void replace(Panel panel, List<Panel.Seat> seats) {
        Panel last = panel;
        if (!panel.seats().isEmpty() && !calls.tellOne(panel.seats(), new Message.Seal(panel.generation()))) {
            last = announcer.dissolve(panel);
            if (!last.seats().isEmpty()) {
                return;
            }
        }
        announcer.awaitForerunner(last);
        records.propose(last.next(seats));
        records.latest();
    }

    private List<Panel.Seat> filled(Panel panel, Set<Panel.Seat> present) {
        List<Panel.Seat> servers = Stream.concat(
                        present.stream().filter(Panel.Seat::server), Stream.of(calls.ownSeat()))
                .distinct()
                .limit(MOST_SEATS)
                .toList();
        if (servers.size() >= FEWEST_SEATS) {
            return servers;
        }
        return present.stream()
                .filter(seat -> !seat.server())
                .findFirst()
                .or(() -> callRoll(panel, candidates()).keySet().stream()
                        .max(Comparator.comparing(seat -> Panel.spanMachines(List.of(servers.getFirst(), seat)))))
                .map(second -> List.of(servers.getFirst(), second))
                .orElse(List.of());
    }

    private List<Panel.Seat> candidates() {
        return Stream.concat(
                        some(neighbours.servers().get(), true),
                        some(neighbours.workers().get(), false))
                .toList();
    }

    private Stream<Panel.Seat> some(Collection<String> urls, boolean servers) {
        return urls.stream()
                .filter(url -> !url.equals(calls.ownSeat().url()))
                .sorted()
                .limit(MOST_SEATS)
                .map(url -> new Panel.Seat(url, "", servers));
    }

    /** The processes that answer at these addresses, in order. */
    private Map<Panel.Seat, Message.Roll> callRoll(Panel panel, List<Panel.Seat> seats) {
        Message.RollCall call = new Message.RollCall(panel.generation(), false, List.of());
        Map<Panel.Seat, Message.Roll> present = new LinkedHashMap<>();
        scheduler
                .map(
                        seats,
                        seats.size(),
                        seat -> calls.send(seat.url(), call)
                                .map(roll -> Map.of(new Panel.Seat(seat.url(), roll.life(), seat.server()), roll)))
                .forEach(reply -> reply.ifPresent(present::putAll));
        return present;
    }

    /** Servers that cannot reach each other would unseat each other for ever, so each quick repeat waits twice as long. */
    private boolean takeTurn() {
        Duration quiet = scheduler.since(changedNanos);
        if (quiet.compareTo(pause) < 0) {
            return false;
        }
        pause = pause.isZero() || quiet.compareTo(pause.multipliedBy(2).plusSeconds(3)) > 0
                ? INTERVAL
                : Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
        changedNanos = scheduler.nanoTime();
        return true;
    }
}
