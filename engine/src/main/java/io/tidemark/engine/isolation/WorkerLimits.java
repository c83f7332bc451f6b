package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A worker's limit at each endpoint where some server's commits could wait. */
public final class WorkerLimits {
    private static final long NEWS_LIFE_NANOS = Duration.ofSeconds(3).toNanos();
    /** One nearly fills a disk, and a commit's sync waits for all of them (journal/decisions/yielding-to-ingest.md). */
    private static final int WRITES_AT_A_DISK = 2;

    /**
     * Among many stores, every task comes to wait for the slowest, and a small store does not recover from thousands of
     * requests at once. So each gets at most twice its part of what the slots may have in flight.
     */
    private static final int MANY_ENDPOINTS = 8;

    private static final int REQUESTS_PER_SLOT = 100;
    private static final int LEAST_CEILING = 8;

    private record News(Map<String, Room> rooms, long untilNanos) {}

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final int slots;
    private final Map<String, News> byServer = new HashMap<>();
    private final Map<String, EndpointLimit> limits = new HashMap<>();

    public WorkerLimits(Scheduler scheduler, ObjectStore store, int slots) {
        this.scheduler = scheduler;
        this.store = store;
        this.slots = slots;
    }

    /** A ping would not show its queue, which only writes wait in. */
    static boolean isDisk(ObjectStore store, String endpoint) {
        return endpoint.equals(Capabilities.FOLDERS) && store.distance().near();
    }

    /** The least of the limits, or zero while none applies. */
    public synchronized int least() {
        forgetSilentServers();
        return limits.values().stream()
                .filter(EndpointLimit::applies)
                .mapToInt(EndpointLimit::limit)
                .min()
                .orElse(0);
    }

    synchronized Optional<EndpointLimit> at(String endpoint) {
        forgetSilentServers();
        if (!limits.containsKey(endpoint)) {
            limits.put(endpoint, newLimit(endpoint));
            if (limits.size() >= MANY_ENDPOINTS) {
                int ceiling = Math.max(LEAST_CEILING, slots * REQUESTS_PER_SLOT / limits.size());
                limits.values().forEach(limit -> limit.setCeiling(ceiling));
            }
        }
        return Optional.ofNullable(limits.get(endpoint)).filter(EndpointLimit::applies);
    }

    /** Replaces that server's last word. */
    public synchronized void heed(String server, Map<String, Room> rooms) {
        News news = new News(rooms, scheduler.nanoTime() + NEWS_LIFE_NANOS);
        byServer.put(server, news);
        limits.forEach((endpoint, limit) -> tell(limit, endpoint, server, news));
    }

    private EndpointLimit newLimit(String endpoint) {
        EndpointLimit limit =
                new EndpointLimit(scheduler, slots, isDisk(store, endpoint) ? WRITES_AT_A_DISK : 1 + slots / 2);
        byServer.forEach((server, news) -> tell(limit, endpoint, server, news));
        return limit;
    }

    private static void tell(EndpointLimit limit, String endpoint, String server, News news) {
        Optional.ofNullable(news.rooms.get(endpoint))
                .ifPresentOrElse(room -> limit.heed(server, room), () -> limit.forget(server));
    }

    private void forgetSilentServers() {
        long now = scheduler.nanoTime();
        for (Map.Entry<String, News> heard : List.copyOf(byServer.entrySet())) {
            if (heard.getValue().untilNanos - now < 0) {
                String server = heard.getKey();
                byServer.remove(server);
                limits.values().forEach(limit -> limit.forget(server));
            }
        }
    }
}
