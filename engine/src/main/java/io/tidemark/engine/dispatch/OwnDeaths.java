package io.tidemark.engine.dispatch;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link WorkerDeaths} of a node of both roles, whose board dies with its worker. Once it has died, it notes on its disk which
 * tasks it runs. Those under which it keeps dying rest, for longer each time, and run one at a time. They never fail, since the
 * node may have been killed for any reason, and other workers may take them at once.
 */
public final class OwnDeaths implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OwnDeaths.class);

    /** It has a line of deaths and subject for each suspect, and only an orderly stop deletes it. */
    private static final String NOTE = "deaths";

    private static final String OF_TABLE = " of table ";

    /** The node's own disk may hang. */
    private static final Duration DISK_WAIT = Duration.ofMillis(500);

    private final ObjectStore disk;
    private final String url;
    private final Scheduler scheduler;
    private final long startNanos;
    private final Map<String, Integer> deaths = new TreeMap<>();
    private boolean wary;
    private String noted = "";
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);

    /** @param url of this node, by which its worker is known */
    public OwnDeaths(ObjectStore disk, String url, Scheduler scheduler) {
        this.disk = disk;
        this.url = url;
        this.scheduler = scheduler;
        this.startNanos = scheduler.nanoTime();
    }

    public OwnDeaths recall() {
        scheduler.awaitDone(onDisk(this::readNote), DISK_WAIT);
        return this;
    }

    private void readNote() {
        try {
            remember(new String(disk.get(NOTE), StandardCharsets.UTF_8));
        } catch (MissingObjectException orderlyStop) {
            disk.put(NOTE, new byte[0]);
        }
    }

    private synchronized void remember(String note) {
        wary = true;
        noted = note;
        note.lines()
                .filter(line -> line.matches("[0-9]{1,9} .+"))
                .map(line -> line.split(" ", 2))
                .forEach(line -> deaths.put(line[1], Integer.valueOf(line[0])));
        deaths.forEach((subject, count) -> {
            if (count >= WorkerDeaths.DEATHS_OF_A_SUSPECT) {
                LOG.warn(
                        "This node has died {} times under the task {}, so it leaves that to other workers for {} s."
                                + " If it ran out of memory, give it more. To try again at once, stop it with SIGTERM and start it.",
                        count,
                        subject,
                        Duration.ofNanos(restAfter(count)).toSeconds());
            }
        });
    }

    /** Under the board's lock, as the next two. */
    synchronized boolean mayRun(Ticket ticket, WorkerState seat) {
        return !url.equals(seat.url)
                || !isSuspect(ticket)
                || (scheduler.nanoTime() - startNanos >= restAfter(deaths.getOrDefault(subjectOf(ticket), 0))
                        && ticketsOf(seat).noneMatch(this::isSuspect));
    }

    synchronized void succeeded(Ticket ticket) {
        if (!deaths.isEmpty()) {
            deaths.remove(subjectOf(ticket));
        }
    }

    synchronized Optional<String> delayOf(String table) {
        return deaths.entrySet().stream()
                .filter(suspect -> suspect.getValue() >= WorkerDeaths.DEATHS_OF_A_SUSPECT
                        && suspect.getKey().contains(OF_TABLE + table))
                .max(Map.Entry.comparingByValue())
                .map(suspect -> WorkerDeaths.describe(suspect.getValue(), suspect.getKey()));
    }

    /** Counts a death against the seat's tasks beforehand. Running the result waits for the disk, before they are handed out. */
    synchronized Runnable note(WorkerState seat) {
        if (!wary || !url.equals(seat.url) || !lastWrite.isDone()) {
            return () -> {};
        }
        Map<String, Integer> ifItDies = new TreeMap<>(deaths);
        ticketsOf(seat)
                .map(OwnDeaths::subjectOf)
                .distinct()
                .forEach(subject -> ifItDies.merge(subject, 1, Integer::sum));
        String note = ifItDies.entrySet().stream()
                .map(suspect -> suspect.getValue() + " " + suspect.getKey())
                .collect(Collectors.joining("\n"));
        if (note.equals(noted)) {
            return () -> {};
        }
        noted = note;
        CompletableFuture<?> write = onDisk(() -> disk.put(NOTE, note.getBytes(StandardCharsets.UTF_8)));
        return () -> scheduler.awaitDone(write, DISK_WAIT);
    }

    @Override
    public void close() {
        synchronized (this) {
            wary = false;
        }
        scheduler.awaitDone(onDisk(() -> disk.delete(List.of(NOTE))), DISK_WAIT);
    }

    private synchronized CompletableFuture<?> onDisk(Runnable step) {
        CompletableFuture<?> before = lastWrite;
        lastWrite = scheduler.start(() -> {
            try {
                scheduler.await(before);
                step.run();
            } catch (TidemarkException e) {
                LOG.debug("Cannot keep the note of this node's tasks: {}", e.getMessage());
            }
        });
        return lastWrite;
    }

    /** Asking for the subject makes the task, which is best left until a worker takes it. */
    private boolean isSuspect(Ticket ticket) {
        return isWatched(ticket)
                && deaths.entrySet().stream()
                        .anyMatch(suspect -> suspect.getValue() >= WorkerDeaths.DEATHS_OF_A_SUSPECT
                                && suspect.getKey().endsWith(placeOf(ticket))
                                && suspect.getKey().equals(subjectOf(ticket)));
    }

    private static long restAfter(int deaths) {
        return WorkerDeaths.restAfter(deaths, Lane.BUILD);
    }

    /** Somebody is waiting for any other task. */
    private static boolean isWatched(Ticket ticket) {
        return !ticket.bound && (ticket.group.lane == Lane.BUILD || ticket.group.lane == Lane.UPKEEP);
    }

    private static Stream<Ticket> ticketsOf(WorkerState seat) {
        return seat.leases.values().stream().map(WorkerState.Lease::ticket).filter(OwnDeaths::isWatched);
    }

    private static String subjectOf(Ticket ticket) {
        return ticket.task().subject() + placeOf(ticket);
    }

    private static String placeOf(Ticket ticket) {
        return OF_TABLE + ticket.table + (ticket.owner.isEmpty() ? "" : " (" + ticket.owner + ")");
    }
}
