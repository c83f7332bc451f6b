package io.tidemark.engine.cluster.worker;

import io.micrometer.core.instrument.Gauge;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.isolation.LimitedStore;
import io.tidemark.engine.isolation.PacedStore;
import io.tidemark.engine.isolation.WorkerLimits;
import io.tidemark.engine.isolation.YieldingScheduler;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
    private final WorkerLimits limits;
    private final NodeContext quick;
    private final NodeContext read;
    private final NodeContext upkeep;
    private final NodeContext build;
    private volatile long behindUntilNanos;

    Lanes(NodeContext node, int slots, Scheduler forTasks, UnaryOperator<ObjectStore> cached) {
        this.forTasks = forTasks;
        standstill = new YieldingScheduler(forTasks, MOST_STANDSTILL_OF_UPKEEP);
        standstillOfBuilds = new YieldingScheduler(forTasks, MOST_STANDSTILL_OF_BUILDS);
        limits = new WorkerLimits(node.scheduler(), node.store(), slots);
        behindUntilNanos = standstill.nanoTime();
        quick = node.with(
                standstill, new LimitedStore(node.store(), standstill, limits, Lane.QUICK, this::upkeepIsBehind));
        read = node.with(
                node.scheduler(),
                cached.apply(new LimitedStore(node.store(), node.scheduler(), limits, Lane.READ, () -> true)));
        upkeep = inSlots(node, standstill, Lane.UPKEEP, this::upkeepIsBehind);
        build = inSlots(node, standstillOfBuilds, Lane.BUILD, () -> false);
        Gauge.builder("tidemark.store.limit", limits::least).register(node.metrics());
    }

    /** Reads are turned away if upkeep falls far behind, so a busy machine must not starve it then. */
    CompletableFuture<?> start(Lane lane, Runnable task) {
        boolean urgent = (lane == Lane.QUICK || lane == Lane.UPKEEP) && upkeepIsBehind();
        return urgent ? forTasks.startUrgently(task) : forTasks.start(task);
    }

    /** Only on the server's machine can a task's computing slow a write. */
    void heed(String server, boolean besideServer, Message.Assignments reply) {
        if (besideServer) {
            standstill.set(server, Duration.ofNanos(reply.standstillNanos()));
            standstillOfBuilds.set(server, Duration.ofNanos(reply.standstillNanos()));
        }
        if (reply.rooms() != null) {
            limits.heed(server, reply.rooms());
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

    private NodeContext inSlots(NodeContext node, Scheduler yielding, Lane lane, BooleanSupplier urgent) {
        return node.with(
                yielding, new PacedStore(new LimitedStore(node.store(), yielding, limits, lane, urgent), yielding));
    }

    private boolean upkeepIsBehind() {
        return behindUntilNanos - standstill.nanoTime() > 0;
    }
}
