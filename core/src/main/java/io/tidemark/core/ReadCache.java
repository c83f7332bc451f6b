package io.tidemark.core;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One memory budget for everything decoded from immutable objects. Concurrent misses share one load. */
public final class ReadCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final int HITS_EXPECTED = 8;
    private static final int MOST_LOADS_AHEAD = 128;
    /** With a worker's default cache, a quarter of its heap. */
    private static final double JOB_BYTES_PER_CACHE_BYTE = 2;

    /** A load has ended with its own request, so one of those who waited for it takes over. */
    private static final Object GIVEN_UP = new Object();

    private record Weighed(Object value, int bytes) {}

    private final Scheduler scheduler;
    private final long budgetBytes;
    private final Cache<CacheKey, Weighed> values;
    // Loads wait through the scheduler, not inside the cache's own locks.
    private final Map<CacheKey, CompletableFuture<Object>> loading;

    private final JobCache forJobs;
    private final AtomicLong bytesOnTheirWay;
    private final @Nullable Set<CacheKey> ahead;

    public ReadCache(Scheduler scheduler, long budgetBytes) {
        this(scheduler, budgetBytes, scheduler.heap());
    }

    ReadCache(Scheduler scheduler, long budgetBytes, Heap heap) {
        this.budgetBytes = budgetBytes;
        this.scheduler = scheduler;
        this.loading = new ConcurrentHashMap<>();
        this.ahead = null;
        this.bytesOnTheirWay = new AtomicLong();
        this.forJobs = new JobCache(scheduler, (long) (JOB_BYTES_PER_CACHE_BYTE * budgetBytes));
        this.values = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(budgetBytes)
                .weigher((CacheKey key, Weighed entry) -> entry.bytes())
                .build();
        if (budgetBytes > 0) {
            heap.addCache(values, budgetBytes);
        }
    }

    private ReadCache(ReadCache shared) {
        this.scheduler = shared.scheduler;
        this.budgetBytes = shared.budgetBytes;
        this.values = shared.values;
        this.loading = shared.loading;
        this.forJobs = shared.forJobs;
        this.bytesOnTheirWay = shared.bytesOnTheirWay;
        this.ahead = ConcurrentHashMap.newKeySet();
    }

    @SuppressWarnings("unchecked")
    public <T> T get(CacheKey key, Supplier<T> load, ToLongFunction<T> sizeInBytes) {
        if (ahead != null) {
            ahead.add(key);
        }
        Weighed cached = values.getIfPresent(key);
        if (cached != null) {
            return (T) cached.value();
        }
        CompletableFuture<Object> mine = new CompletableFuture<>();
        CompletableFuture<Object> theirs = loading.putIfAbsent(key, mine);
        if (theirs != null) {
            Object loaded = scheduler.awaitWhileWanted(theirs);
            return GIVEN_UP.equals(loaded) ? get(key, load, sizeInBytes) : (T) loaded;
        }
        try {
            T value = load.get();
            put(key, value, sizeInBytes.applyAsLong(value));
            mine.complete(value);
            return value;
        } catch (RuntimeException | Error e) {
            loading.remove(key, mine);
            var unused = scheduler.deadline().hasPassed() ? mine.complete(GIVEN_UP) : mine.completeExceptionally(e);
            throw e;
        } finally {
            loading.remove(key, mine);
        }
    }

    /** A value that replaces another keeps the standing that the other's hits have earned. */
    public void put(CacheKey key, Object value, long sizeInBytes) {
        if (ahead != null) {
            ahead.add(key);
            values.put(key, new Weighed(value, 0));
            for (int i = 0; i < HITS_EXPECTED; i++) {
                var unused = values.getIfPresent(key);
            }
        }
        long bytes = sizeInBytes + key.origin().heapBytes() + ENTRY_OVERHEAD_BYTES;
        values.put(key, new Weighed(value, (int) Math.min(Integer.MAX_VALUE, bytes)));
    }

    /**
     * The same cache, for values that are loaded ahead of their use. A full cache would turn them away for lack of hits, so they
     * are credited with some. In return their loader {@linkplain #withdraw withdraws} them when they are of no more use.
     */
    public ReadCache loadingAhead() {
        return new ReadCache(this);
    }

    /** Starts a load that nobody waits for, unless those of all tables would then hold over half the budget outside the cache. */
    public Optional<CompletableFuture<?>> startIfRoom(long expectedBytes, Runnable load) {
        long bytes = Math.max(expectedBytes, budgetBytes() / 2 / MOST_LOADS_AHEAD + 1);
        if (bytesOnTheirWay.addAndGet(bytes) > budgetBytes() / 2) {
            bytesOnTheirWay.addAndGet(-bytes);
            return Optional.empty();
        }
        return Optional.of(scheduler.start(() -> {
            try {
                load.run();
            } finally {
                bytesOnTheirWay.addAndGet(-bytes);
            }
        }));
    }

    /** Removes what was got or put through this {@link #loadingAhead} view. */
    public void withdraw() {
        values.invalidateAll(Objects.requireNonNull(ahead));
    }

    /** For callers that gather their misses into one read. */
    @SuppressWarnings("unchecked")
    public <T> @Nullable T ifPresent(CacheKey key) {
        Weighed cached = values.getIfPresent(key);
        return cached == null ? null : (T) cached.value();
    }

    /** Whether {@link #get} would probably load nothing itself. */
    public boolean hasOrLoads(CacheKey key) {
        return loading.containsKey(key) || values.getIfPresent(key) != null;
    }

    /** For values that are too large for the budget. */
    public JobCache forJobs() {
        return forJobs;
    }

    /** It has less while work holds much of the {@link Heap}. */
    public long budgetBytes() {
        return budgetBytes;
    }

    public long usedBytes() {
        return values.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }
}
