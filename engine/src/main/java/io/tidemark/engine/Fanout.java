package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Spreads the steps of lookups over threads. Steps that hit a cache take microseconds, so they stay on the caller's
 * thread until they have proved slow. Small lookups share one bound on further threads and large ones another, and
 * each always has its own thread, so a large answer cannot starve a point lookup.
 */
public final class Fanout {
    private static final Duration SLOW = Duration.ofMillis(1);
    private static final Duration MISS = Duration.ofMillis(5);
    /** A store that can use this many threads is missing its caches, so steps need not prove that they are slow. */
    private static final int COLD_PARALLELISM = 128;

    private static final int FEW_STEPS = 64;

    private static final int QUICK_MAPS_WHEN_WARM = 32;

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final Helpers ofFewSteps = new Helpers();
    /** These are held while a large read waits for its share of the cores. */
    private final Helpers ofManySteps = new Helpers();

    /** In a row. The store does not hear of what the caches in memory answer. */
    private final AtomicInteger quickMaps = new AtomicInteger();

    public Fanout(Scheduler scheduler, ObjectStore store) {
        this.scheduler = scheduler;
        this.store = store;
    }

    public <A, B> List<B> map(List<A> inputs, Function<? super A, ? extends B> work) {
        if (inputs.isEmpty()) {
            return new ArrayList<>();
        }
        Function<A, B> step = input -> {
            scheduler.betweenSteps();
            return work.apply(input);
        };
        Helpers pool = inputs.size() > FEW_STEPS ? ofManySteps : ofFewSteps;
        List<B> results = new ArrayList<>(inputs.size());
        boolean cold = cold();
        long start = scheduler.nanoTime();
        while (results.size() < inputs.size()) {
            int helpers = !cold && scheduler.since(start).compareTo(SLOW) < 0
                    ? 0
                    : pool.borrow(inputs.size() - results.size() - 1);
            if (helpers == 0) {
                results.add(step.apply(inputs.get(results.size())));
                continue;
            }
            try {
                results.addAll(scheduler.map(inputs.subList(results.size(), inputs.size()), helpers + 1, step));
            } finally {
                pool.giveBack(helpers);
            }
        }
        note(scheduler.since(start));
        return results;
    }

    private void note(Duration time) {
        if (time.compareTo(MISS) >= 0) {
            quickMaps.set(0);
        } else if (quickMaps.get() < QUICK_MAPS_WHEN_WARM) {
            quickMaps.incrementAndGet();
        }
    }

    public boolean cold() {
        return quickMaps.get() < QUICK_MAPS_WHEN_WARM && store.distance().usefulParallelism() >= COLD_PARALLELISM;
    }

    private final class Helpers {
        private int busy;

        // Half of what is free, so that the next lookup finds some too.
        synchronized int borrow(int wanted) {
            int granted = Math.clamp(Math.ceilDiv(store.distance().usefulParallelism() - busy, 2), 0, wanted);
            busy += granted;
            return granted;
        }

        synchronized void giveBack(int helpers) {
            busy -= helpers;
        }
    }
}
