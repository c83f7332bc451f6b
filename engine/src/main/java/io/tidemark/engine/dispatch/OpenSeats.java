package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For each lane the workers that may have room, so that a new task is not offered to all the busy ones. Guarded by the board. */
final class OpenSeats {
    /** A few tasks go to different machines, and always to the same workers, whose caches and code are then warm. */
    record Place(String machine, int onItsMachine, long arrival) {
        static final Comparator<Place> ORDER =
                Comparator.comparingInt(Place::onItsMachine).thenComparingLong(Place::arrival);
    }

    private final Map<Lane, Set<WorkerState>> byLane = new EnumMap<>(Lane.class);

    private final Map<String, Integer> workersByMachine = new HashMap<>();
    private long arrivals;

    OpenSeats() {
        for (Lane lane : Lane.values()) {
            byLane.put(lane, new TreeSet<>(Comparator.comparing(seat -> seat.place, Place.ORDER)));
        }
    }

    Place placeFor(@Nullable String url) {
        String machine = url == null ? "" : url.substring(0, url.lastIndexOf(':') + 1);
        return new Place(machine, machine.isEmpty() ? 1 : workersByMachine.merge(machine, 1, Integer::sum), arrivals++);
    }

    void add(WorkerState seat) {
        byLane.values().forEach(seats -> seats.add(seat));
    }

    void remove(WorkerState seat) {
        byLane.values().forEach(seats -> seats.remove(seat));
        workersByMachine.computeIfPresent(seat.place.machine(), (_, workers) -> workers == 1 ? null : workers - 1);
    }

    void offerWhile(BooleanSupplier tasksWait, Lane lane, Consumer<WorkerState> fill) {
        Iterator<WorkerState> seats = byLane.getOrDefault(lane, Set.of()).iterator();
        while (tasksWait.getAsBoolean() && seats.hasNext()) {
            WorkerState seat = seats.next();
            fill.accept(seat);
            if (seat.standsBy || seat.waitingPoll == null || seat.waitingPoll.isDone() || !seat.hasRoom(lane)) {
                seats.remove();
            }
        }
    }
}
