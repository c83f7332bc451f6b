package io.tidemark.engine.cluster.worker;

import io.micrometer.core.instrument.Gauge;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StarvedException;
import io.tidemark.core.Urgency;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.isolation.LaneStore;
import io.tidemark.engine.isolation.YieldingScheduler;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.gate.Gates;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What a worker's tasks run with, which keeps them out of the way of the commits of all its servers. */
final class Lanes {
    private static final long BEHIND_MEMORY_NANOS =
            TaskBoard.POLL_WAIT.multipliedBy(3).dividedBy(2).toNanos();

    /** Of the time. Upkeep grows with the writes and must keep up with them, while a build only has to end. */
    private static final double MOST_STANDSTILL_OF_UPKEEP = 0.5;

    private static final double MOST_STANDSTILL_OF_BUILDS = 0.85;

    private final Scheduler forTasks;
    private final YieldingScheduler standstill;
    private final YieldingScheduler standstillOfBuilds;
    private final Gates gates;
    private final NodeContext quick;
    private final NodeContext read;
    private final NodeContext upkeep;
    private final NodeContext build;
    private volatile long behindUntilNanos;

    Lanes(NodeContext node, int slots, Scheduler forTasks, UnaryOperator<ObjectStore> cached) {
        this.forTasks = forTasks;
        standstill = new YieldingScheduler(forTasks, MOST_STANDSTILL_OF_UPKEEP);
        standstillOfBuilds = new YieldingScheduler(forTasks, MOST_STANDSTILL_OF_BUILDS);
        gates = node.store().gates().orElseGet(() -> new Gates(node.scheduler()));
        gates.setSlots(slots);
        behindUntilNanos = standstill.nanoTime();
        quick = node.with(standstill, ofUpkeep(node.store(), Urgency.SETTLING));
        read = node.with(
                node.scheduler(),
                cached.apply(new LaneStore(node.store(), node.scheduler(), gates, () -> Urgency.AWAITED)));
        upkeep = node.with(standstill, ofUpkeep(node.store(), Urgency.UPKEEP));
        build = node.with(
                standstillOfBuilds, new LaneStore(node.store(), standstillOfBuilds, gates, () -> Urgency.BUILD));
        Gauge.builder("tidemark.store.limit", gates::leastLimit).register(node.metrics());
    }

    /** Reads are turned away if upkeep falls far behind, so a busy machine must not starve it then. */
    CompletableFuture<?> start(Lane lane, Runnable task) {
        boolean urgent = (lane == Lane.QUICK || lane == Lane.UPKEEP) && upkeepIsBehind();
        return urgent ? forTasks.startUrgently(task) : forTasks.start(task);
    }

    /** A task that starves at a low priority begins again at the usual one. */
    <R> R run(Lane lane, Function<NodeContext, R> task) {
        Supplier<R> work = () -> OneAtATime.ifCrowded(contextOf(lane), task);
        try {
            return work.get();
        } catch (StarvedException starved) {
            return forTasks.await(forTasks.fork(work));
        }
    }

    /** Only on the server's machine can a task's computing slow a write. */
    void heed(String server, boolean besideServer, Message.Assignments reply) {
        if (besideServer) {
            standstill.set(server, Duration.ofNanos(reply.standstillNanos()));
            standstillOfBuilds.set(server, Duration.ofNanos(reply.standstillNanos()));
        }
        if (reply.rooms() != null) {
            gates.heed(server, reply.rooms());
        }
        if (reply.upkeepIsBehind()) {
            behindUntilNanos = standstill.nanoTime() + BEHIND_MEMORY_NANOS;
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

    private ObjectStore ofUpkeep(ObjectStore store, Urgency usual) {
        return new LaneStore(store, standstill, gates, () -> upkeepIsBehind() ? Urgency.AWAITED : usual);
    }

    private boolean upkeepIsBehind() {
        return behindUntilNanos - standstill.nanoTime() > 0;
    }
}
