package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyHash;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one process knows of the workers that keep a backfill's pieces. */
public final class PieceKeepers {
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);

    /** For a keeper that has answered since it was last shunned. It has probably only paused, and its stand-in reads much more than is asked. */
    private static final Duration FIRST_SHUN_TIME = Duration.ofSeconds(2);
    /** With this many, and fewer that answer, a firewall is likely. Finding each of hundreds silent would take longer than the merge. */
    private static final int MOST_SHUNNED = 8;

    /** A worker's merges begin together. If all fetched at once, its cores would idle until then, and its network afterwards. */
    private static final int FETCHES_AT_ONCE = 2;

    private static final Duration LONGEST_WAIT_FOR_A_TURN = Duration.ofSeconds(10);

    private final Deque<CompletableFuture<?>> lastFetches = new ArrayDeque<>();
    private final Scheduler scheduler;
    private final @Nullable String url;
    private final Map<String, Long> shunnedUntilNanos = new ConcurrentHashMap<>();
    private final Set<String> answering = ConcurrentHashMap.newKeySet();
    private final Set<String> greeted = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> openCalls = new ConcurrentHashMap<>();
    private final AtomicInteger allOpenCalls = new AtomicInteger();
    private volatile @Nullable Set<String> present;

    public PieceKeepers(Scheduler scheduler, @Nullable String url) {
        this.scheduler = scheduler;
        this.url = url;
    }

    /** Where this node serves its own pieces, if it does. */
    public @Nullable String url() {
        return url;
    }

    /** The workers that a server has lately heard from. Until it is told, any keeper counts as present. */
    public void notePresent(List<String> urls) {
        Set<String> now = Set.copyOf(urls);
        present = now;
        shunnedUntilNanos.keySet().retainAll(now);
        answering.retainAll(now);
        greeted.retainAll(now);
    }

    public boolean isThere(String keeper) {
        Set<String> known = present;
        return keeper.equals(url) || ((known == null || known.contains(keeper)) && mayAsk(keeper));
    }

    /** For a keeper that has not answered yet. If none ever has, a firewall is likely. */
    public boolean isOnlySlow(String keeper) {
        return present != null && isThere(keeper) && !answering.isEmpty();
    }

    /** A few workers that it has not called yet. Each is given once. */
    public List<String> takeStrangers(int most) {
        return Objects.requireNonNullElse(present, Set.<String>of()).stream()
                .filter(other -> !other.equals(url) && !answering.contains(other))
                .sorted(Comparator.comparingLong(other -> KeyHash.of((url + other).getBytes(StandardCharsets.UTF_8))))
                .filter(greeted::add)
                .limit(most)
                .toList();
    }

    /** All workers choose the same one for a keeper, so that its pieces leave the store once. */
    public Optional<String> standInFor(String keeper) {
        return Objects.requireNonNullElse(present, Set.<String>of()).stream()
                .filter(other -> !shunnedUntilNanos.containsKey(other))
                .max(Comparator.comparingLong(other -> KeyHash.of((keeper + other).getBytes(StandardCharsets.UTF_8))))
                .filter(this::isThere);
    }

    /** Returns when a large fetch may begin. The caller completes the future to let the next one go. */
    public void awaitTurn(CompletableFuture<?> passed) {
        CompletableFuture<?> before;
        synchronized (lastFetches) {
            lastFetches.add(passed);
            before = lastFetches.size() > FETCHES_AT_ONCE ? lastFetches.remove() : null;
        }
        if (before != null) {
            scheduler.awaitDone(before, LONGEST_WAIT_FOR_A_TURN);
        }
    }

    public <R> R call(String keeper, Supplier<R> call) {
        openCalls.merge(keeper, 1, Integer::sum);
        allOpenCalls.incrementAndGet();
        try {
            return call.get();
        } finally {
            allOpenCalls.decrementAndGet();
            openCalls.compute(keeper, (_, calls) -> calls == null || calls == 1 ? null : calls - 1);
        }
    }

    /**
     * Whether far more calls wait for this keeper than for the others. Every merge needs every keeper, so the slowest would set
     * the pace of all. Chance alone makes this true for up to one call in 25.
     */
    public boolean isBackedUp(String keeper) {
        double usual = (double) allOpenCalls.get() / Math.max(1, answering.size());
        return openCalls.getOrDefault(keeper, 0) >= 1.5 + 2 * usual;
    }

    public void shun(String keeper) {
        answering.remove(keeper);
        shunFor(SHUN_TIME, keeper);
    }

    /** Calls that were under way together count as one. A keeper that a server misses is asked again as soon as it is back. */
    public void noteSilence(String keeper) {
        Set<String> known = present;
        if ((known == null || known.contains(keeper)) && !shunnedUntilNanos.containsKey(keeper)) {
            shunFor(answering.remove(keeper) ? FIRST_SHUN_TIME : SHUN_TIME, keeper);
        }
    }

    private void shunFor(Duration time, String keeper) {
        shunnedUntilNanos.put(keeper, scheduler.nanoTime() + time.toNanos());
    }

    public void heardFrom(String keeper) {
        answering.add(keeper);
    }

    public boolean mayAsk(String keeper) {
        long now = scheduler.nanoTime();
        shunnedUntilNanos.values().removeIf(until -> now - until > 0);
        return !shunnedUntilNanos.containsKey(keeper)
                && shunnedUntilNanos.size() < Math.max(MOST_SHUNNED, answering.size());
    }
}
