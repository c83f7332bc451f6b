package io.tidemark.engine.ages;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How long a table's instants have been durable at least, by this process's monotonic clock. A wall clock that is wrong,
 * here or on another server, adds nothing to these ages.
 */
public final class Sightings {
    /** Sightings are thinned out while their gaps stay under one part in this many of their age. */
    private static final int PRECISION = 32;

    private static final int FEW = 64;

    private final Scheduler scheduler;
    private final long startNanos;
    /** By instant, the time since the start at which it was known. Both ascend. */
    private final NavigableMap<Long, Duration> seen = new TreeMap<>();

    private int thinnedSize;

    public Sightings(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.startNanos = scheduler.nanoTime();
    }

    /** How long this process has been watching the table. */
    public Duration watched() {
        return scheduler.since(startNanos);
    }

    /** Takes in that an instant, and so each earlier one, has been durable for this long. */
    public synchronized void add(long instant, Duration age) {
        Duration now = watched();
        Duration time = now.minus(age);
        Map.Entry<Long, Duration> later = seen.ceilingEntry(instant);
        if (later != null && later.getValue().compareTo(time) <= 0) {
            return;
        }
        seen.put(instant, time);
        while (seen.lowerEntry(instant) instanceof Map.Entry<Long, Duration> earlier
                && earlier.getValue().compareTo(time) >= 0) {
            seen.remove(earlier.getKey());
        }
        if (seen.size() > 2 * thinnedSize + FEW) {
            thin(now);
        }
    }

    /** The latest instant that has been durable for this long, or 0. */
    public synchronized long lastOlderThan(Duration age) {
        Duration limit = watched().minus(age);
        long last = 0;
        for (Map.Entry<Long, Duration> sighting : seen.entrySet()) {
            if (sighting.getValue().compareTo(limit) > 0) {
                break;
            }
            last = sighting.getKey();
        }
        return last;
    }

    /** By instant. */
    public synchronized Map<Long, Long> agesInMillis() {
        Duration now = watched();
        thin(now);
        Map<Long, Long> ages = new TreeMap<>();
        seen.forEach((instant, time) -> ages.put(instant, now.minus(time).toMillis()));
        return ages;
    }

    /** Forgets the instants outside these, which are both included. */
    public synchronized void keep(long from, long to) {
        seen.headMap(from, false).clear();
        seen.tailMap(to, false).clear();
    }

    /**
     * An instant that loses its sighting goes by the next one, so it only seems younger. What counts is the gap that this
     * leaves, or evenly spaced sightings would each go in turn and none would grow old.
     */
    private void thin(Duration now) {
        List<Map.Entry<Long, Duration>> newestFirst =
                seen.descendingMap().entrySet().stream().map(Map.Entry::copyOf).toList();
        for (int i = 1, kept = 0; i < newestFirst.size() - 1; i++) {
            Duration older = newestFirst.get(i + 1).getValue();
            Duration gap = newestFirst.get(kept).getValue().minus(older);
            if (gap.multipliedBy(PRECISION).compareTo(now.minus(older)) < 0) {
                seen.remove(newestFirst.get(i).getKey());
            } else {
                kept = i;
            }
        }
        thinnedSize = seen.size();
    }
}
