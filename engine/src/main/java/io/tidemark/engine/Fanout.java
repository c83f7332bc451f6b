package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Spreads the steps of lookups over threads. Steps that hit a cache take microseconds, so they stay on the caller's
 * thread until they have proved slow. Small lookups share one bound on further threads and large ones another, and
 * each always has its own thread, so a large answer cannot starve a point lookup.
 */
public final class Fanout {
    private static final Duration SLOW = Duration.ofMillis(1);
    /** A store that can use this many threads is missing its caches, so steps need not prove that they are slow. */
    private static final int COLD_PARALLELISM = 128;

    private static final int FEW_STEPS = 64;

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final Helpers ofFewSteps = new Helpers();
    /** These are held while a large read waits for its share of the cores. */
    private final Helpers ofManySteps = new Helpers();

    public Fanout(Scheduler scheduler, ObjectStore store) {
        this.scheduler = scheduler;
        this.store = store;
    }

    public <A, B> List<B> map(List<A> inputs, Function<? super A, ? extends B> work) {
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
        return results;
    }

    public boolean cold() {
        return store.distance().usefulParallelism() >= COLD_PARALLELISM;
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
