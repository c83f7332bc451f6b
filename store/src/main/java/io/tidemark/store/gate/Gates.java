package io.tidemark.store.gate;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.Capabilities;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A process's gates, one for each endpoint that it has used. */
public final class Gates {
    /** All stores at one endpoint share its gate, whoever opened them. */
    public static final Gates OF_PROCESS = new Gates(new SystemScheduler());

    /**
     * Among many stores, every task comes to wait for the slowest, and a small store does not recover from thousands of
     * requests at once. So each gets at most twice its part of what the slots may have in flight.
     */
    private static final int MANY_ENDPOINTS = 8;

    private static final int REQUESTS_PER_SLOT = 100;
    private static final int LEAST_CEILING = 8;

    /** A server has no slots, and its own upkeep is that of a middling worker. */
    private static final int SLOTS_OF_A_SERVER = 8;

    private record News(Map<String, Room> rooms, long heardNanos) {}

    private final Scheduler scheduler;
    /** AWS has limits for prefixes, and no queue that a node could fill. */
    private final Gate withNoQueue;

    private final Map<String, Gate> byQueue = new ConcurrentHashMap<>();
    private final Map<String, News> byServer = new HashMap<>();
    private int slots = SLOTS_OF_A_SERVER;

    public Gates(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.withNoQueue = new Gate(scheduler, false);
    }

    public Gate of(Capabilities store) {
        return store.queue()
                .map(queue -> Optional.ofNullable(byQueue.get(queue)).orElseGet(() -> open(queue)))
                .orElse(withNoQueue);
    }

    public synchronized void setSlots(int ofTheWorker) {
        slots = ofTheWorker;
        setCeilings();
    }

    /** Replaces that server's last word, which holds for a few seconds. */
    public synchronized void heed(String server, Map<String, Room> rooms) {
        News news = new News(rooms, scheduler.nanoTime());
        byServer.values().removeIf(old -> news.heardNanos - old.heardNanos > Steering.NEWS_LIFE_NANOS);
        byServer.put(server, news);
        byQueue.forEach((queue, gate) -> tell(gate, queue, server, news));
    }

    /** The least of the limits on background work, or zero while none applies. */
    public int leastLimit() {
        return byQueue.values().stream()
                .mapToInt(Gate::limit)
                .filter(limit -> limit > 0)
                .min()
                .orElse(0);
    }

    private synchronized Gate open(String queue) {
        Gate gate = byQueue.computeIfAbsent(queue, unused -> {
            Gate made = new Gate(scheduler, queue.equals(Capabilities.FOLDERS));
            byServer.forEach((server, news) -> tell(made, queue, server, news));
            return made;
        });
        setCeilings();
        return gate;
    }

    private void setCeilings() {
        if (byQueue.size() >= MANY_ENDPOINTS) {
            int ceiling = Math.max(LEAST_CEILING, slots * REQUESTS_PER_SLOT / byQueue.size());
            byQueue.values().forEach(gate -> gate.steer(steering -> steering.setCeiling(ceiling)));
        }
    }

    private void tell(Gate gate, String queue, String server, News news) {
        gate.steer(steering -> Optional.ofNullable(news.rooms.get(queue))
                .ifPresentOrElse(
                        room -> steering.heed(server, room, slots, news.heardNanos), () -> steering.forget(server)));
    }
}
