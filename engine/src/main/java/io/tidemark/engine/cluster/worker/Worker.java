package io.tidemark.engine.cluster.worker;

import io.tidemark.core.Allowance;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.PieceExchange;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Runs tasks for every server in the store's directory. It keeps no durable state and does not follow any log. */
public final class Worker implements AutoCloseable {
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration EMPTY_DIRECTORY_INTERVAL = Duration.ofSeconds(2);
    private static final Duration FIRST_DIRECTORY_INTERVAL = Duration.ofMillis(200);
    /** Nobody tells a worker that a build has ended. One that only paused reads its pieces from the store. */
    private static final Duration PIECE_IDLE_TIME = Duration.ofMinutes(1);

    /** Docker, and {@code cluster down}, kill a process 10 s after SIGTERM. */
    private static final Duration LONGEST_HAND_OVER = Duration.ofSeconds(7);

    private final NodeContext node;
    private final String name;
    private final int slots;
    private final Lifetime lifetime;
    private final Lanes lanes;
    private final AtomicInteger busySlots = new AtomicInteger();
    private final Map<String, ServerLink> links = new ConcurrentSkipListMap<>();
    private volatile boolean stopping;

    public Worker(NodeContext node, String name, int slots) {
        this(node, name, slots, node.scheduler(), UnaryOperator.identity());
    }

    /**
     * @param forTasks has threads of low priority
     * @param cached puts a cache before the store that large lookups read
     */
    public Worker(NodeContext node, String name, int slots, Scheduler forTasks, UnaryOperator<ObjectStore> cached) {
        this.node = node;
        this.name = name + "#" + node.scheduler().uniqueName().substring(0, 8);
        this.slots = slots;
        this.lanes = new Lanes(node, slots, forTasks, cached);
        this.lifetime = new Lifetime(node.scheduler());
    }

    /** Each life of a process has another. */
    public String name() {
        return name;
    }

    public void start() {
        long startNanos = node.scheduler().nanoTime();
        AtomicLong servedNanos = new AtomicLong(startNanos);
        lifetime.repeatWhile(() -> !stopping, "Finding servers", FIRST_DIRECTORY_INTERVAL, () -> {
            findServers();
            // Servers that start together with this worker, or restart, should not wait a whole interval for it.
            if (links.isEmpty()) {
                Duration alone = node.scheduler().since(servedNanos.get());
                lifetime.pause(Collections.min(List.of(alone.dividedBy(16), EMPTY_DIRECTORY_INTERVAL)));
            } else {
                Duration age = node.scheduler().since(startNanos);
                lifetime.pause(Collections.min(List.of(age.dividedBy(4), DIRECTORY_INTERVAL)));
                servedNanos.set(node.scheduler().nanoTime());
            }
        });
        lifetime.repeat("Forgetting copies of indexes", PIECE_IDLE_TIME, () -> {
            node.indexCopies().forgetUnused();
            node.indexCopies().eraseDeletedIfUnused(node.store());
        });
        lifetime.repeat(
                "Forgetting pieces",
                PIECE_IDLE_TIME,
                lanes.contextOf(Lane.BUILD).runWriter().keptPieces()::forgetIfUnused);
    }

    /** Answers another worker. The allowance is charged for the reply, and lasts until that has been sent. */
    public byte[] handle(byte[] message, Allowance memory) {
        return PieceExchange.answer(lanes.contextOf(Lane.BUILD), message, memory);
    }

    /** Ends the tasks that it can end soon, and gives the others back. It goes on serving its pieces until it is closed. */
    public void handOver() {
        stopping = true;
        List<ServerLink> all = List.copyOf(links.values());
        node.scheduler().map(all, all.size(), link -> link.handOver(LONGEST_HAND_OVER));
    }

    @Override
    public void close() {
        List<ServerLink> busy =
                links.values().stream().filter(ServerLink::hasTasks).toList();
        lifetime.end();
        node.scheduler().map(busy, busy.size(), ServerLink::announceStop);
    }

    private void findServers() {
        List<String> urls = new ServerDirectory(node.store()).urls();
        links.values().removeIf(link -> link.retireUnlessIn(urls));
        for (String url : urls) {
            links.computeIfAbsent(
                    url, unused -> new ServerLink(node, lifetime, url, name, slots, busySlots, lanes).start());
        }
    }
}
