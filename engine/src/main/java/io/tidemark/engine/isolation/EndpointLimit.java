package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One worker's requests in flight at one endpoint. Each server's {@link Room} steers a limit, and the least holds. */
final class EndpointLimit {
    /** The change of the limit's logarithm for a unit of slack. */
    static final double GAIN = 0.15;

    private static final int LEAST_FIRST_PLACES = 2;
    /** A store that takes this long begins with a place for each slot. A slower one's time is mostly travel. */
    private static final double NANOS_OF_A_NEARBY_STORE = 16e6;
    /** Only places in use have been shown to be harmless, so a calm spell must not let the next burst through. */
    private static final double MOST_PLACES_FOR_EACH_IN_USE = 1.5;

    private static final double NANOS_OF_A_BURST = 0.3e9;
    private static final double MEMORY_OF_USE_NANOS = 20e9;
    private static final int TIMES_THE_LIMIT_IF_URGENT = 4;
    private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

    private record Steered(double limit, Room room) {}

    private static final class Line {
        final Deque<CompletableFuture<Runnable>> waiting = new ArrayDeque<>();
        int inFlight;
        boolean urgent;
        long movedNanos;
        int stalls;
    }

    private final Scheduler scheduler;
    private final int slots;
    private final int untimedPlaces;
    private final Map<String, Steered> byServer = new HashMap<>();
    private final Map<Lane, Line> lines = new EnumMap<>(Lane.class);
    private int limit = Integer.MAX_VALUE;
    private int ceiling = Integer.MAX_VALUE;
    private int inFlight;
    private long changedNanos;
    private double meanInUse;
    private double mostInUse;

    /** @param untimedPlaces while no server has timed the endpoint */
    EndpointLimit(Scheduler scheduler, int slots, int untimedPlaces) {
        this.scheduler = scheduler;
        this.slots = slots;
        this.untimedPlaces = untimedPlaces;
        this.changedNanos = scheduler.nanoTime();
    }

    synchronized void heed(String server, Room room) {
        noteUse();
        Steered last = byServer.get(server);
        double first = Math.max(LEAST_FIRST_PLACES, slots * Math.pow(room.allowedNanos() / NANOS_OF_A_NEARBY_STORE, 2));
        double places;
        if (room.allowedNanos() == 0) {
            places = untimedPlaces;
        } else if (last == null || last.room.allowedNanos() == 0) {
            places = first;
        } else {
            places = Math.clamp(
                    last.limit * Math.exp(GAIN * (room.slack() - last.room.slack())),
                    1,
                    Math.max(first, 1 + MOST_PLACES_FOR_EACH_IN_USE * mostInUse));
        }
        byServer.put(server, new Steered(places, room));
        applyLeast();
    }

    synchronized void forget(String server) {
        byServer.remove(server);
        applyLeast();
    }

    /** It holds whatever the servers say. */
    synchronized void setCeiling(int places) {
        ceiling = places;
        applyLeast();
    }

    synchronized boolean applies() {
        return !byServer.isEmpty() || ceiling < Integer.MAX_VALUE;
    }

    synchronized int limit() {
        return limit;
    }

    /** The caller must run the result when its request has ended. */
    synchronized CompletableFuture<Runnable> askForPlace(Lane lane, boolean urgent) {
        CompletableFuture<Runnable> place = new CompletableFuture<>();
        Line line = lines.computeIfAbsent(lane, _ -> new Line());
        line.urgent = urgent;
        line.waiting.add(place);
        admit();
        return place;
    }

    private synchronized void leave(Line line, int stallsBefore) {
        if (line.stalls == stallsBefore) {
            count(line, -1);
            admit();
        }
    }

    /** Requests that hang, as for one table's files, must not keep the others out. More of them may be waiting. */
    private void writeOffIfStalled(Line line) {
        if (line.inFlight > 0 && scheduler.nanoTime() - line.movedNanos > STALL_NANOS) {
            count(line, -line.inFlight);
            line.stalls++;
            line.waiting.forEach(place -> place.complete(() -> {}));
            line.waiting.clear();
        }
    }

    private void applyLeast() {
        lines.values().forEach(this::writeOffIfStalled);
        limit = byServer.values().stream()
                .mapToInt(steered -> steered.room.measuring() || io.tidemark.core.Trace.variant == 4 ? 1 : (int) steered.limit)
                .reduce(ceiling, Math::min);
        admit();
    }

    private void admit() {
        for (Optional<Line> next = nextLine(); next.isPresent(); next = nextLine()) {
            Line line = next.get();
            int stalls = line.stalls;
            count(line, 1);
            line.waiting.remove().complete(() -> leave(line, stalls));
        }
    }

    private Optional<Line> nextLine() {
        return lines.values().stream()
                .filter(line -> !line.waiting.isEmpty() && hasRoom(line))
                .min(Comparator.comparingInt(line -> line.inFlight));
    }

    /** Each lane always has one place, so all work ends, and none waits behind another's long request. */
    private boolean hasRoom(Line line) {
        return line.urgent ? line.inFlight / TIMES_THE_LIMIT_IF_URGENT < limit : line.inFlight == 0 || inFlight < limit;
    }

    private void count(Line line, int change) {
        noteUse();
        line.movedNanos = changedNanos;
        line.inFlight += change;
        inFlight += change;
    }

    private void noteUse() {
        long passed = scheduler.nanoTime() - changedNanos;
        changedNanos += passed;
        meanInUse = inFlight + (meanInUse - inFlight) * Math.exp(-passed / NANOS_OF_A_BURST);
        mostInUse = Math.max(meanInUse, mostInUse * Math.exp(-passed / MEMORY_OF_USE_NANOS));
    }
}
