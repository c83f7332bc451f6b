package io.tidemark.engine.job;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The objects that a background job has found damaged or too large, and leaves alone for a while so that its other work goes on. */
public final class Quarantine {
    private static final Duration TIME = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private final StoreHealth stores;
    private final Map<String, Long> sinceNanos = new ConcurrentHashMap<>();

    public Quarantine(Storage node) {
        this.scheduler = node.scheduler();
        this.stores = node.store().health();
    }

    /** Runs one attempt of the job, and sets aside the object that it fails on. */
    public void watch(Runnable attempt) {
        sinceNanos.values().removeIf(since -> scheduler.since(since).compareTo(TIME) > 0);
        try {
            attempt.run();
        } catch (TidemarkException e) {
            UnreadableFiles.blamedIn(e).ifPresent(location -> sinceNanos.put(location, scheduler.nanoTime()));
            throw e;
        }
    }

    public boolean has(String location) {
        return sinceNanos.containsKey(location) || stores.standingOf(location) == Standing.AWAY;
    }
}
