package io.tidemark.core;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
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
        long spareBytes;
    }

    private final Scheduler scheduler;
    private final long spareBytes;
    private final Map<CacheKey, Entry> entries = new HashMap<>();

    /** @param spareBytes what all the values together may keep beyond what they need */
    public JobCache(Scheduler scheduler, long spareBytes) {
        this.scheduler = scheduler;
        this.spareBytes = spareBytes;
    }

    /** Concurrent calls share one load. */
    public <T, R> R with(CacheKey key, Supplier<T> load, Function<T, R> work) {
        return with(key, 0, granted -> load.get(), work);
    }

    /** For a value that is faster with spare memory. Its load is told how much of that it gets. */
    @SuppressWarnings("unchecked")
    public <T, R> R with(CacheKey key, long wantedBytes, LongFunction<T> load, Function<T, R> work) {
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
                complete(value, () -> load.apply(grant(entry, wantedBytes)));
            }
            return work.apply((T) scheduler.await(value));
        } finally {
            Reference.reachabilityFence(value);
            release(key, entry);
        }
    }

    private synchronized long grant(Entry entry, long wantedBytes) {
        entry.spareBytes = 0;
        if (wantedBytes > freeBytes()) {
            entries.values().removeIf(other -> other.users == 0 && other.spareBytes > 0);
        }
        entry.spareBytes = Math.min(wantedBytes, freeBytes());
        return entry.spareBytes;
    }

    private long freeBytes() {
        return spareBytes
                - entries.values().stream().mapToLong(entry -> entry.spareBytes).sum();
    }

    private static void complete(CompletableFuture<Object> value, Supplier<?> load) {
        try {
            value.complete(load.get());
        } catch (RuntimeException | Error e) {
            value.completeExceptionally(e);
        }
    }

    private void release(CacheKey key, Entry entry) {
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
                    entries.remove(key, entry);
                }
            }
        });
    }
}
