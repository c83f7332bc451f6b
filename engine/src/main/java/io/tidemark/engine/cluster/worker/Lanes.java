package io.tidemark.engine.cluster.worker;

import io.micrometer.core.instrument.Gauge;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.isolation.LimitedStore;
import io.tidemark.engine.isolation.PacedStore;
import io.tidemark.engine.isolation.UncrowdedStore;
import io.tidemark.engine.isolation.YieldingScheduler;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** What a worker's tasks run with, which keeps them out of the way of the commits of all its servers. */
final class Lanes {
    private static final long FLOW_MEMORY_NANOS =
            TaskBoard.POLL_WAIT.multipliedBy(3).dividedBy(2).toNanos();

    /** A store has room in proportion to the ingest that it was sized for, and upkeep needs it in that proportion. */
    private static final int COMMITS_PER_SECOND_FOR_EACH_REQUEST = 10;

    /** What each lane keeps at a crowded store. The less of it is done, the more the lookups cost. */
    private static final int PLACES_OF_QUICK_TASKS = 4;

    private static final int PLACES_OF_READS = 2;
    private static final int PLACES_OF_UPKEEP = 2;
    private static final int PLACES_OF_BUILDS = 1;

    private record Flow(int commitsPerSecond, long untilNanos) {}

    private final Scheduler forTasks;
    private final YieldingScheduler standstill;
    private final YieldingScheduler ofRequests;
    private final NodeContext quick;
    private final NodeContext read;
    private final NodeContext upkeep;
    private final NodeContext build;
    private final Map<String, Flow> flows = new ConcurrentHashMap<>();
    private volatile long behindUntilNanos;

    Lanes(NodeContext node, Scheduler forTasks, UnaryOperator<ObjectStore> cached) {
        this.forTasks = forTasks;
        standstill = new YieldingScheduler(forTasks);
        ofRequests = new YieldingScheduler(forTasks);
        behindUntilNanos = standstill.nanoTime();
        // Each lane has limits of its own, so it never waits behind another's requests.
        quick = node.with(
                standstill,
                new LimitedStore(uncrowded(node, PLACES_OF_QUICK_TASKS), ofRequests, this::ceilingOfUpkeep));
        // A caller waits for these, so they have only the loose limit (journal/plans-of-rows.md).
        read = node.with(node.scheduler(), cached.apply(uncrowded(node, PLACES_OF_READS)));
        LimitedStore ofSlots = new LimitedStore(uncrowded(node, PLACES_OF_BUILDS), ofRequests, this::ceiling);
        upkeep = node.with(
                standstill, new LimitedStore(uncrowded(node, PLACES_OF_UPKEEP), ofRequests, this::ceilingOfUpkeep));
        build = node.with(standstill, new PacedStore(ofSlots, forTasks));
        Gauge.builder("tidemark.store.limit", ofSlots::leastLimit).register(node.metrics());
    }

    /** Reads are turned away if upkeep falls far behind, so a busy machine must not starve it then. */
    CompletableFuture<?> start(Lane lane, Runnable task) {
        boolean urgent = (lane == Lane.QUICK || lane == Lane.UPKEEP) && upkeepIsBehind();
        return urgent ? forTasks.startUrgently(task) : forTasks.start(task);
    }

    /** From another machine, only the requests to the stores that commits use can slow a write. */
    void heed(String server, boolean besideServer, Message.Assignments reply) {
        Duration stop = Duration.ofNanos(reply.standstillNanos());
        ofRequests.set(server, stop);
        if (besideServer) {
            standstill.set(server, stop);
        }
        if (reply.commitsPerSecond() > 0) {
            flows.put(server, new Flow(reply.commitsPerSecond(), standstill.nanoTime() + FLOW_MEMORY_NANOS));
        }
        if (reply.upkeepIsBehind()) {
            behindUntilNanos = standstill.nanoTime() + FLOW_MEMORY_NANOS;
        }
    }

    NodeContext contextOf(Lane lane) {
        return switch (lane) {
            case QUICK -> quick;
            case READ -> read;
            case UPKEEP -> upkeep;
            case BUILD -> build;
        };
    }

    private ObjectStore uncrowded(NodeContext node, int leastPlaces) {
        return new UncrowdedStore(
                node.store(), node.scheduler(), () -> ceiling() != LimitedStore.NO_LIMIT, leastPlaces);
    }

    private int ceilingOfUpkeep() {
        return upkeepIsBehind() ? LimitedStore.NO_LIMIT : ceiling();
    }

    private boolean upkeepIsBehind() {
        return behindUntilNanos - standstill.nanoTime() > 0;
    }

    private int ceiling() {
        long now = standstill.nanoTime();
        flows.values().removeIf(flow -> flow.untilNanos() - now <= 0);
        int commitsPerSecond =
                flows.values().stream().mapToInt(Flow::commitsPerSecond).sum();
        return commitsPerSecond == 0
                ? LimitedStore.NO_LIMIT
                : Math.ceilDiv(commitsPerSecond, COMMITS_PER_SECOND_FOR_EACH_REQUEST);
    }
}
