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
import org.jspecify.annotations.Nullable;

/** What one process knows of the workers that keep a backfill's pieces. */
public final class PieceKeepers {
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);
    /** With this many, and fewer that answer, a firewall is likely. Finding each of hundreds silent would take longer than the merge. */
    private static final int MOST_SHUNNED = 8;

    /** A worker's merges begin together. If all fetched at once, its cores would idle until then, and its network afterwards. */
    private static final int FETCHES_AT_ONCE = 2;

    private static final Duration LONGEST_WAIT_FOR_A_TURN = Duration.ofSeconds(10);

    private final Deque<CompletableFuture<?>> lastFetches = new ArrayDeque<>();
    private final Scheduler scheduler;
    private final @Nullable String url;
    private final Map<String, Long> shunnedSinceNanos = new ConcurrentHashMap<>();
    private final Set<String> answering = ConcurrentHashMap.newKeySet();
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
        shunnedSinceNanos.keySet().retainAll(now);
        answering.retainAll(now);
    }

    public boolean isThere(String keeper) {
        Set<String> known = present;
        return keeper.equals(url) || ((known == null || known.contains(keeper)) && mayAsk(keeper));
    }

    /** For a keeper that has not answered yet. If none ever has, a firewall is likely. */
    public boolean isOnlySlow(String keeper) {
        return present != null && isThere(keeper) && !answering.isEmpty();
    }

    /** All workers choose the same one for a keeper, so that its pieces leave the store once. */
    public Optional<String> standInFor(String keeper) {
        return Objects.requireNonNullElse(present, Set.<String>of()).stream()
                .filter(other -> !shunnedSinceNanos.containsKey(other))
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

    public void shun(String keeper) {
        answering.remove(keeper);
        shunnedSinceNanos.put(keeper, scheduler.nanoTime());
    }

    public void heardFrom(String keeper) {
        answering.add(keeper);
    }

    public boolean mayAsk(String keeper) {
        long now = scheduler.nanoTime();
        shunnedSinceNanos.values().removeIf(since -> now - since > SHUN_TIME.toNanos());
        return !shunnedSinceNanos.containsKey(keeper)
                && shunnedSinceNanos.size() < Math.max(MOST_SHUNNED, answering.size());
    }
}
