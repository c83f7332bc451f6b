package io.tidemark.engine.worker;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.pace.Pace;
import io.tidemark.engine.pace.PacedStore;
import io.tidemark.engine.pace.Throttle;
import io.tidemark.engine.task.Lane;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** A worker's store traffic, lane by lane, at the pace that the servers of its running tasks have set. */
final class Lanes {
    private record Running(String server, Lane lane) {}

    private final Map<Lane, Throttle> throttles = new EnumMap<>(Lane.class);
    private final Map<Lane, NodeContext> contexts = new EnumMap<>(Lane.class);
    private final Map<String, Pace> paces = new HashMap<>();
    private final List<Running> running = new ArrayList<>();

    Lanes(NodeContext node) {
        for (Lane lane : Lane.values()) {
            Throttle throttle = new Throttle(node.scheduler());
            throttles.put(lane, throttle);
            contexts.put(lane, node.withStore(new PacedStore(node.store(), throttle)));
        }
    }

    synchronized void setPace(String server, Pace pace) {
        paces.put(server, pace);
        setRates();
    }

    /** For the lanes in which that server has tasks here. */
    synchronized Map<Lane, Double> heldShares(String server) {
        Map<Lane, Double> shares = new EnumMap<>(Lane.class);
        throttles.forEach((lane, throttle) -> {
            if (running.contains(new Running(server, lane))) {
                shares.put(lane, throttle.heldShare());
            }
        });
        return shares;
    }

    NodeContext contextOf(Lane lane) {
        return Objects.requireNonNull(contexts.get(lane));
    }

    <R> R run(String server, Lane lane, Function<NodeContext, R> work) {
        Running task = new Running(server, lane);
        synchronized (this) {
            running.add(task);
            setRates();
        }
        try {
            return work.apply(contextOf(lane));
        } finally {
            synchronized (this) {
                running.remove(task);
                setRates();
            }
        }
    }

    /** The strictest server decides for all of a lane's tasks. A lane with none keeps its rate, and so its debt. */
    private void setRates() {
        throttles.forEach((lane, throttle) -> {
            DoubleSummaryStatistics perTask = running.stream()
                    .filter(task -> task.lane() == lane)
                    .mapToDouble(task ->
                            paces.getOrDefault(task.server(), Pace.UNLIMITED).of(lane))
                    .summaryStatistics();
            if (perTask.getCount() > 0) {
                throttle.setRate(perTask.getMin() * perTask.getCount());
            }
        });
    }
}
