package io.tidemark.core;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Large values that all the tasks of one job need. While a task runs, its value takes the memory of that task's slot.
 * Afterwards it waits a little for the next task, unless the heap is needed. A cache would turn such a value away in
 * favour of small ones with a longer record of use.
 */
public final class JobCache {
    /** Outlasts a change of sequencer. */
    private static final Duration LINGER = Duration.ofSeconds(15);

    private static final class Entry {
        SoftReference<CompletableFuture<Object>> value = new SoftReference<>(null);
        int users;
        long usesBegun;
    }

    private final Scheduler scheduler;
    private final Map<Object, Entry> entries = new HashMap<>();

    public JobCache(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Each kind of value needs a key type of its own. Concurrent calls share one load. */
    @SuppressWarnings("unchecked")
    public <T, R> R with(Object key, Supplier<T> load, Function<T, R> work) {
        Entry entry;
        CompletableFuture<Object> value;
        boolean mine;
        synchronized (this) {
            entry = entries.computeIfAbsent(key, unused -> new Entry());
            entry.users++;
            entry.usesBegun++;
            value = entry.value.get();
            mine = value == null || value.isCompletedExceptionally();
            if (value == null || mine) {
                value = new CompletableFuture<>();
                entry.value = new SoftReference<>(value);
            }
        }
        try {
            if (mine) {
                complete(value, load);
            }
            return work.apply((T) scheduler.await(value));
        } finally {
            Reference.reachabilityFence(value);
            release(key, entry);
        }
    }

    private static void complete(CompletableFuture<Object> value, Supplier<?> load) {
        try {
            value.complete(load.get());
        } catch (RuntimeException | Error e) {
            value.completeExceptionally(e);
        }
    }

    private void release(Object key, Entry entry) {
        long usesBegun;
        synchronized (this) {
            if (--entry.users > 0) {
                return;
            }
            usesBegun = entry.usesBegun;
        }
        scheduler.start(() -> {
            scheduler.sleep(LINGER);
            synchronized (this) {
                if (entry.usesBegun == usesBegun) {
                    entries.remove(key);
                }
            }
        });
    }
}
