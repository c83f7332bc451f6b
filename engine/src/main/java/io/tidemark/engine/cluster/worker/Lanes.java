package io.tidemark.engine.cluster.worker;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.pace.LaneStore;
import io.tidemark.engine.pace.Pace;
import io.tidemark.engine.pace.Stagger;
import io.tidemark.engine.pace.Standstill;
import io.tidemark.engine.pace.StoreUse;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** A worker's store traffic, lane by lane, at the pace that the servers of its running tasks have set. */
final class Lanes {
    private record Running(String server, Lane lane) {}

    private final Map<Lane, LaneStore> stores = new EnumMap<>(Lane.class);
    private final Map<Lane, NodeContext> contexts = new EnumMap<>(Lane.class);
    private final Map<String, Pace> paces = new HashMap<>();
    private final List<Running> running = new ArrayList<>();
    /** Upkeep has short tasks, which must not wait for a long one. */
    private final Stagger builds;

    private final Standstill standstill;

    Lanes(NodeContext node) {
        standstill = new Standstill(node.scheduler());
        for (Lane lane : Lane.values()) {
            LaneStore store = new LaneStore(node.store(), standstill);
            stores.put(lane, store);
            contexts.put(lane, node.with(standstill, store));
        }
        LaneStore ofBuilds = Objects.requireNonNull(stores.get(Lane.BUILD));
        builds = new Stagger(node.scheduler(), () -> {
            StoreUse use = ofBuilds.use();
            // Most tasks then need none of the rate that a few wait for.
            return use.apart() ? 0 : use.heldShare();
        });
    }

    void standStill(String server, Duration length) {
        standstill.set(server, length);
    }

    synchronized void setPace(String server, Pace pace) {
        paces.put(server, pace);
        setRates();
    }

    /** For the lanes in which that server has tasks here. */
    synchronized Map<Lane, StoreUse> uses(String server) {
        Map<Lane, StoreUse> uses = new EnumMap<>(Lane.class);
        stores.forEach((lane, store) -> {
            if (running.contains(new Running(server, lane))) {
                uses.put(lane, store.use());
            }
        });
        return uses;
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
            Supplier<R> paced = () -> work.apply(contextOf(lane));
            return lane == Lane.BUILD ? builds.run(paced) : paced.get();
        } finally {
            synchronized (this) {
                running.remove(task);
                setRates();
            }
        }
    }

    /** The strictest server decides for all of a lane's tasks. A lane with none keeps its rate, and so its debt. */
    private void setRates() {
        stores.forEach((lane, store) -> {
            List<Pace> ofTasks = running.stream()
                    .filter(task -> task.lane() == lane)
                    .map(task -> paces.getOrDefault(task.server(), Pace.UNLIMITED))
                    .toList();
            if (!ofTasks.isEmpty()) {
                store.setRates(total(ofTasks, pace -> pace.of(lane)), total(ofTasks, pace -> pace.apartOf(lane)));
            }
        });
    }

    private static double total(List<Pace> ofTasks, ToDoubleFunction<Pace> rate) {
        return ofTasks.stream().mapToDouble(rate).min().orElseThrow() * ofTasks.size();
    }
}
