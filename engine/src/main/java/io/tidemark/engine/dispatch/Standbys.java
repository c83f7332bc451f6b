package io.tidemark.engine.dispatch;

import io.tidemark.core.Cpus;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the workers that stand by because they share their cores with too many others. Each process that gets tasks compiles
 * their code for itself, so more of them than keep the cores busy only add work. See journal/decisions/a-thousand-workers.md.
 */
final class Standbys {
    private static final Logger LOG = LoggerFactory.getLogger(Standbys.class);

    /** So that a slow or odd worker's tasks have others to go to. */
    private static final int LEAST_ON_DUTY = 4;

    /** Some always wait for the store. */
    private static final double ON_DUTY_PER_CORE = 1.25;

    private static final long CALLED_UP_NANOS = Duration.ofMinutes(1).toNanos();

    /** The same on every server, and from one review to the next, so that the same ones stay warm. */
    private static final Comparator<WorkerState> IN_ORDER =
            Comparator.comparingInt((WorkerState seat) -> -seat.mostSlots).thenComparing(seat -> seat.worker);

    private record Cores(String machine, Cpus cpus) {
        int mostOnDuty() {
            return Math.max(LEAST_ON_DUTY, (int) Math.ceil(ON_DUTY_PER_CORE * cpus.count()));
        }
    }

    private Map<String, Cpus> cpusByNode = Map.of();
    private boolean anyStandsBy;

    void note(Map<String, Cpus> byNode) {
        cpusByNode = byNode;
    }

    /** The next choice puts one more on duty, since those who are may all have the same fault. */
    static void callUpOne(Collection<WorkerState> seats, Attempts failed, long nowNanos) {
        seats.stream()
                .filter(seat -> seat.standsBy && seat.takesTasks(nowNanos) && !failed.hasFailed(seat))
                .min(IN_ORDER)
                .ifPresent(seat -> seat.calledUpUntilNanos = nowNanos + CALLED_UP_NANOS);
    }

    /** Marks them, and returns the others. One whose cores are not known never stands by. */
    List<WorkerState> choose(Collection<WorkerState> seats, long nowNanos) {
        Map<Cores, Integer> onDuty = new HashMap<>();
        seats.stream().sorted(IN_ORDER).forEach(seat -> {
            seat.standsBy = false;
            if (!seat.place.machine().isEmpty()
                    && cpusByNode.get(WorkerNames.nodeOf(seat.worker)) instanceof Cpus cpus) {
                Cores cores = new Cores(seat.place.machine(), cpus);
                seat.standsBy =
                        onDuty.getOrDefault(cores, 0) >= cores.mostOnDuty() && nowNanos - seat.calledUpUntilNanos >= 0;
                onDuty.merge(cores, seat.takesTasks(nowNanos) ? 1 : 0, Integer::sum);
            }
        });
        List<WorkerState> others = seats.stream().filter(seat -> !seat.standsBy).toList();
        if (!anyStandsBy && others.size() < seats.size()) {
            LOG.info("Some workers stand by, since others already keep their machines' cores busy");
        }
        anyStandsBy = others.size() < seats.size();
        return others;
    }
}
