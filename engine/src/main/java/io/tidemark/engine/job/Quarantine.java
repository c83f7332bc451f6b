package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The objects that a background job has found damaged, and leaves alone for a while so that its other work goes on. */
public final class Quarantine {
    private static final Duration TIME = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private final Map<String, Long> sinceNanos = new ConcurrentHashMap<>();

    public Quarantine(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs one attempt of the job, and sets aside the object that it fails on. */
    public void watch(Runnable attempt) {
        sinceNanos.values().removeIf(since -> scheduler.since(since).compareTo(TIME) > 0);
        try {
            attempt.run();
        } catch (DamagedObjectException damage) {
            sinceNanos.put(damage.location(), scheduler.nanoTime());
            throw damage;
        }
    }

    public boolean has(String location) {
        return sinceNanos.containsKey(location);
    }
}
