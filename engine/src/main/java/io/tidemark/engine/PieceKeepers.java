package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What one process knows of the workers that keep a backfill's pieces. */
public final class PieceKeepers {
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);
    /** With this many, and fewer that answer, a firewall is likely. Finding each of hundreds silent would take longer than the merge. */
    private static final int MOST_SHUNNED = 8;

    private final Scheduler scheduler;
    private final @Nullable String url;
    private final Map<String, Long> shunnedSinceNanos = new ConcurrentHashMap<>();
    private final Set<String> answering = ConcurrentHashMap.newKeySet();

    public PieceKeepers(Scheduler scheduler, @Nullable String url) {
        this.scheduler = scheduler;
        this.url = url;
    }

    /** Where this node serves its own pieces, if it does. */
    public @Nullable String url() {
        return url;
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
