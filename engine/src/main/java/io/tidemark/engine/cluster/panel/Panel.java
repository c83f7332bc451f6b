package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The few nodes that keep news of logs. Whoever has news tells one of them, and a reader asks them all.
 *
 * @param seats none while reads must ask the store
 * @param unsealed the seats of the panel before, if none could be told of its end. It may answer until its leases run out.
 */
record Panel(long generation, List<Seat> seats, @Nullable List<Seat> unsealed) {

    static final Panel NONE = new Panel(0, List.of(), null);

    /** @param life of one process, since the next at its address has heard nothing */
    record Seat(String url, String life, boolean server) {
        /** It ends with the machine, which older nodes then pass on unread. */
        static String newLife(Scheduler process) {
            return process.uniqueName() + "@" + process.machine();
        }

        Optional<String> machine() {
            return life.indexOf('@') < 0 || life.endsWith("@")
                    ? Optional.empty()
                    : Optional.of(life.substring(life.indexOf('@')));
        }
    }

    /** Its leases need one clock that runs, and a machine that is suspended may stop all its own. */
    boolean spansMachines() {
        return spanMachines(seats);
    }

    static boolean spanMachines(List<Seat> seats) {
        return seats.stream()
                        .flatMap(seat -> seat.machine().stream())
                        .distinct()
                        .count()
                > 1;
    }

    Panel next(List<Seat> nextSeats) {
        return new Panel(generation + 1, nextSeats, null);
    }

    Panel dissolved() {
        return new Panel(generation + 1, List.of(), seats);
    }
}
