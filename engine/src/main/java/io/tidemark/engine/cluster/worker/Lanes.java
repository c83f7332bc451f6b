package io.tidemark.engine.cluster.worker;

import io.micrometer.core.instrument.Gauge;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.isolation.LimitedStore;
import io.tidemark.engine.isolation.Standstill;
import io.tidemark.engine.task.Lane;
import java.time.Duration;

/** What a worker's tasks run with, which keeps them out of the way of the commits of all its servers. */
final class Lanes {
    private static final long FLOW_MEMORY_NANOS =
            TaskBoard.POLL_WAIT.multipliedBy(3).dividedBy(2).toNanos();

    private final Standstill standstill;
    private final NodeContext quick;
    private final NodeContext read;
    private final NodeContext upkeep;
    private final NodeContext build;
    private volatile long commitsFlowUntilNanos;
    private volatile long behindUntilNanos;

    Lanes(NodeContext node, Scheduler forTasks) {
        standstill = new Standstill(forTasks);
        commitsFlowUntilNanos = standstill.nanoTime();
        behindUntilNanos = commitsFlowUntilNanos;
        // Each lane has limits of its own, so it never waits behind another's requests.
        quick = node.with(standstill, new LimitedStore(node.store(), standstill, this::limitsUpkeep));
        read = node.with(standstill, new LimitedStore(node.store(), standstill, this::commitsFlow));
        LimitedStore ofSlots = new LimitedStore(node.store(), standstill, this::commitsFlow);
        upkeep = node.with(standstill, new LimitedStore(node.store(), standstill, this::limitsUpkeep));
        build = node.with(standstill, ofSlots);
        Gauge.builder("tidemark.store.limit", ofSlots::leastLimit).register(node.metrics());
    }

    Scheduler scheduler() {
        return standstill;
    }

    void heed(String server, Message.Assignments reply) {
        standstill.set(server, Duration.ofNanos(reply.standstillNanos()));
        if (reply.limitRequests()) {
            commitsFlowUntilNanos = standstill.nanoTime() + FLOW_MEMORY_NANOS;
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

    private boolean limitsUpkeep() {
        return commitsFlow() && behindUntilNanos - standstill.nanoTime() <= 0;
    }

    private boolean commitsFlow() {
        return commitsFlowUntilNanos - standstill.nanoTime() > 0;
    }
}
