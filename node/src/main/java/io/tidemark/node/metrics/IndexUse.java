package io.tidemark.node.metrics;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;

/** How often each index has answered on this server, since it started. */
public final class IndexUse {
    private static final int MOST_INDEXES = 100_000;

    public record Counts(long lookups, long plans, long lastMillis) {
        public static final Counts NONE = new Counts(0, 0, 0);

        public Counts plus(Counts other) {
            return new Counts(lookups + other.lookups, plans + other.plans, Math.max(lastMillis, other.lastMillis));
        }
    }

    /** By ids, since names are used again. */
    record Key(String tableId, long indexId) {}

    private final Map<Key, Counts> counts =
            Caffeine.newBuilder().maximumSize(MOST_INDEXES).<Key, Counts>build().asMap();
    private final Scheduler clock;
    private final long sinceMillis;

    public IndexUse(Scheduler clock) {
        this.clock = clock;
        this.sinceMillis = clock.nowMillis();
    }

    public long sinceMillis() {
        return sinceMillis;
    }

    public void noteLookup(TableState table, String index) {
        add(table, index, new Counts(1, 0, clock.nowMillis()));
    }

    public void noteQuery(TableState table, List<String> indexes) {
        indexes.forEach(index -> noteLookup(table, index));
    }

    public void notePlan(TableState table, List<String> indexes) {
        indexes.forEach(index -> add(table, index, new Counts(0, 1, clock.nowMillis())));
    }

    public Counts of(String tableId, long indexId) {
        return counts.getOrDefault(new Key(tableId, indexId), Counts.NONE);
    }

    private void add(TableState table, String name, Counts more) {
        table.findIndex(name).ifPresent(index -> counts.merge(new Key(table.id(), index.id()), more, Counts::plus));
    }
}
