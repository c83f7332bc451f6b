package io.tidemark.store.gate;

import io.tidemark.core.Urgency;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The background attempts in flight at one endpoint, and those that wait for a place there. Not thread-safe. */
final class Places {
    private static final int TIMES_THE_LIMIT_IF_AWAITED = 4;
    private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

    /** A quick store computes as long for this much of a put as for a few small requests. */
    private static final long BYTES_OF_A_PLACE = 1 << 20;

    final Steering steering;

    private final Line line = new Line();
    /** The oldest first. */
    private final Set<Gate.Pass> inFlight = new LinkedHashSet<>();

    private final int[] takenBy = new int[Urgency.values().length];
    private int taken;

    Places(Steering steering) {
        this.steering = steering;
    }

    void ask(Gate.Pass pass) {
        pass.places =
                pass.bytes >= BYTES_OF_A_PLACE && steering.isQuick() ? 1 + (int) (pass.bytes / BYTES_OF_A_PLACE) : 1;
        line.add(pass);
    }

    void leave(Gate.Pass pass, long nowNanos) {
        line.remove(pass);
        if (inFlight.remove(pass)) {
            count(pass, -pass.places, nowNanos);
        }
    }

    boolean hasSpare(long nowNanos) {
        return line.isEmpty() && taken < steering.limit(nowNanos);
    }

    void admit(long nowNanos) {
        int limit = steering.limit(nowNanos);
        while (!line.isEmpty()) {
            Optional<Gate.Pass> next = line.take(pass -> hasRoom(pass, limit, taken, takenBy[pass.urgency.ordinal()]));
            if (next.isEmpty()) {
                admitBesideStalled(limit, nowNanos);
                return;
            }
            grant(next.get(), nowNanos);
        }
    }

    /** Each class always has one place, so all work ends, and none waits behind another's long request. */
    private static boolean hasRoom(Gate.Pass pass, int limit, int takenByAll, int takenByItsClass) {
        return takenByItsClass == 0
                || (pass.urgency == Urgency.AWAITED
                        ? takenByItsClass / TIMES_THE_LIMIT_IF_AWAITED < limit
                        : takenByAll <= limit - pass.places);
    }

    /**
     * Requests that hang, as for one table's files, must not keep other tables out. They still count at their own prefix, so a
     * store that is slow for all gets no more than the limit at each.
     */
    private void admitBesideStalled(int limit, long nowNanos) {
        if (nowNanos - inFlight.iterator().next().sentNanos <= STALL_NANOS) {
            return;
        }
        for (Gate.Pass pass : line.all().toList()) {
            List<Gate.Pass> counted = inFlight.stream()
                    .filter(sent -> sent.prefix.equals(pass.prefix) || nowNanos - sent.sentNanos <= STALL_NANOS)
                    .toList();
            int byItsClass = counted.stream()
                    .filter(sent -> sent.urgency == pass.urgency)
                    .mapToInt(sent -> sent.places)
                    .sum();
            if (hasRoom(
                    pass, limit, counted.stream().mapToInt(sent -> sent.places).sum(), byItsClass)) {
                line.remove(pass);
                grant(pass, nowNanos);
            }
        }
    }

    private void grant(Gate.Pass pass, long nowNanos) {
        pass.sentNanos = nowNanos;
        inFlight.add(pass);
        count(pass, pass.places, nowNanos);
        pass.granted.complete(true);
    }

    private void count(Gate.Pass pass, int change, long nowNanos) {
        taken += change;
        takenBy[pass.urgency.ordinal()] += change;
        steering.noteUse(inFlight.size(), nowNanos);
    }
}
