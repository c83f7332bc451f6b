package io.tidemark.bench.rig;

import dev.failsafe.RateLimiter;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * S3's one limit on the reads of a folder whose files lie on many machines. Each tells a keeper what it has admitted, and
 * refuses a folder's reads for as long as the keeper says.
 */
public final class PooledLimit {
    public static final Duration BETWEEN_REPORTS = Duration.ofMillis(200);

    private final Scheduler scheduler;
    private final Map<String, Integer> admitted = new ConcurrentHashMap<>();
    private final Map<String, Long> refusedUntilMillis = new ConcurrentHashMap<>();

    /** Takes the reads of each folder since a machine's last report, and gives the milliseconds for which to refuse more. */
    public interface Keeper {
        Map<String, Long> charge(Map<String, Integer> reads);
    }

    public PooledLimit(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** A folder may be a second ahead of its limit, as on one machine. */
    public static Keeper keeper(int readsPerSecond) {
        Map<String, RateLimiter<Object>> limits = new ConcurrentHashMap<>();
        return reads -> {
            Map<String, Long> pauses = new HashMap<>();
            reads.forEach((folder, count) -> pauses.put(
                    folder,
                    limits.computeIfAbsent(
                                    folder,
                                    _ -> RateLimiter.smoothBuilder(readsPerSecond, Duration.ofSeconds(1))
                                            .build())
                            .reservePermits(count)
                            .minusSeconds(1)
                            .toMillis()));
            return pauses;
        };
    }

    /** @param path the bucket and the key, each after a slash. Each machine's bucket has another name. */
    public boolean admits(String path) {
        String folder = path.substring(path.indexOf('/', 1), path.lastIndexOf('/'));
        if (scheduler.nowMillis() < refusedUntilMillis.getOrDefault(folder, 0L)) {
            return false;
        }
        admitted.merge(folder, 1, Integer::sum);
        return true;
    }

    public void reportTo(Keeper keeper) {
        Map<String, Integer> reads = new HashMap<>();
        admitted.keySet().forEach(folder -> reads.put(folder, admitted.remove(folder)));
        if (!reads.isEmpty()) {
            keeper.charge(reads)
                    .forEach((folder, millis) -> refusedUntilMillis.put(folder, scheduler.nowMillis() + millis));
        }
    }
}
