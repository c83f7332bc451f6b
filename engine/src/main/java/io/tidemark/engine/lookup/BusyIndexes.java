package io.tidemark.engine.lookup;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Tells which of a table's indexes are asked so often that reading all their news costs less than missing them. */
final class BusyIndexes {
    private static final int MOST_LOOKUPS_COUNTED = 64;
    private static final int SMALL_RUN_ROWS_PER_LOOKUP = 4096;
    private static final Duration LONGEST_COUNT = Duration.ofSeconds(3);
    private static final Duration KEPT_FOR = Duration.ofSeconds(10);

    private static final class Demand {
        final AtomicLong lookups = new AtomicLong();
        volatile long countedFromNanos;
        volatile long busyUntilNanos;
        volatile long askedNanos;

        Demand(long nanos) {
            countedFromNanos = nanos;
            busyUntilNanos = nanos;
        }
    }

    private final Scheduler scheduler;
    private final int lookupsCounted;
    private final Map<Long, Demand> byIndex = new ConcurrentHashMap<>();

    /** A small run size makes indexes busy sooner too, so that tests with few lookups meet some. */
    BusyIndexes(Scheduler scheduler, long smallRunRows) {
        this.scheduler = scheduler;
        this.lookupsCounted = Math.clamp(smallRunRows / SMALL_RUN_ROWS_PER_LOOKUP, 2, MOST_LOOKUPS_COUNTED);
    }

    /** Returns whether the index is busy. One lookup does not make it so, however many keys it has. */
    boolean note(long index, int keys) {
        long now = scheduler.nanoTime();
        Demand demand = byIndex.computeIfAbsent(index, _ -> new Demand(now));
        demand.askedNanos = now;
        if (demand.lookups.addAndGet(Math.clamp(keys, 1, lookupsCounted / 2)) >= lookupsCounted) {
            demand.lookups.set(0);
            if (now - demand.countedFromNanos < LONGEST_COUNT.toNanos()) {
                demand.busyUntilNanos = now + KEPT_FOR.toNanos();
            }
            demand.countedFromNanos = now;
        }
        return demand.busyUntilNanos - now > 0;
    }

    boolean wasAskedLately(long index) {
        return byIndex.get(index) instanceof Demand demand
                && scheduler.since(demand.askedNanos).compareTo(KEPT_FOR) < 0;
    }

    /** Those that have had a lookup, however few. */
    List<Index> askedLately(TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.ready() && wasAskedLately(index.id()))
                .toList();
    }

    List<Index> in(TableState state) {
        byIndex.keySet()
                .removeIf(id -> id <= state.instant() && !state.indexes().containsKey(id));
        long now = scheduler.nanoTime();
        return state.indexes().values().stream()
                .filter(index -> index.ready()
                        && byIndex.get(index.id()) instanceof Demand demand
                        && demand.busyUntilNanos - now > 0)
                .toList();
    }
}
