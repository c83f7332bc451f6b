package io.tidemark.core;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One memory budget for everything decoded from immutable objects. Concurrent misses share one load. */
public final class ReadCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final int HITS_EXPECTED = 8;
    /** With a worker's default cache, a quarter of its heap. */
    private static final double JOB_BYTES_PER_CACHE_BYTE = 2;

    private record Weighed(Object value, int bytes) {}

    private final Scheduler scheduler;
    private final Cache<CacheKey, Weighed> values;
    // Loads wait through the scheduler, not inside the cache's own locks.
    private final Map<CacheKey, CompletableFuture<Object>> loading = new ConcurrentHashMap<>();

    private final JobCache forJobs;

    public ReadCache(Scheduler scheduler, long budgetBytes) {
        this.scheduler = scheduler;
        this.forJobs = new JobCache(scheduler, (long) (JOB_BYTES_PER_CACHE_BYTE * budgetBytes));
        this.values = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(budgetBytes)
                .weigher((CacheKey key, Weighed entry) -> entry.bytes())
                .build();
        if (budgetBytes > 0) {
            HeapCaches.add(values);
        }
    }

    @SuppressWarnings("unchecked")
    public <T> T get(CacheKey key, Supplier<T> load, ToLongFunction<T> sizeInBytes) {
        Weighed cached = values.getIfPresent(key);
        if (cached != null) {
            return (T) cached.value();
        }
        CompletableFuture<Object> mine = new CompletableFuture<>();
        CompletableFuture<Object> theirs = loading.putIfAbsent(key, mine);
        if (theirs != null) {
            return (T) scheduler.await(theirs);
        }
        try {
            T value = load.get();
            put(key, value, sizeInBytes.applyAsLong(value));
            mine.complete(value);
            return value;
        } catch (RuntimeException | Error e) {
            mine.completeExceptionally(e);
            throw e;
        } finally {
            loading.remove(key);
        }
    }

    /** A value that replaces another keeps the standing that the other's hits have earned. */
    public void put(CacheKey key, Object value, long sizeInBytes) {
        values.put(key, new Weighed(value, (int) Math.min(Integer.MAX_VALUE, sizeInBytes + ENTRY_OVERHEAD_BYTES)));
    }

    /** For a value that nobody has asked for yet, which a full cache would turn away for lack of hits. */
    public void putExpected(CacheKey key, Object value, long sizeInBytes) {
        put(key, value, 0);
        for (int i = 0; i < HITS_EXPECTED; i++) {
            var unused = values.getIfPresent(key);
        }
        put(key, value, sizeInBytes);
    }

    /** For callers that gather their misses into one read. */
    @SuppressWarnings("unchecked")
    public <T> @Nullable T ifPresent(CacheKey key) {
        Weighed cached = values.getIfPresent(key);
        return cached == null ? null : (T) cached.value();
    }

    /** For values that are too large for the budget. */
    public JobCache forJobs() {
        return forJobs;
    }

    public long budgetBytes() {
        return values.policy().eviction().orElseThrow().getMaximum();
    }

    public long usedBytes() {
        return values.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }
}
