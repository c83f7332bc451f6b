package io.tidemark.core;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A map that makes room by forgetting its oldest keys, however often they were used. It is not safe to share. */
public final class FifoMap<K, V> {
    private final Map<K, V> entries = new LinkedHashMap<>();
    private final long mostWeight;
    private final ToLongFunction<V> weigh;
    private long weight;

    public FifoMap(long mostEntries) {
        this(mostEntries, value -> 1);
    }

    public FifoMap(long mostWeight, ToLongFunction<V> weigh) {
        this.mostWeight = mostWeight;
        this.weigh = weigh;
    }

    public @Nullable V get(K key) {
        return entries.get(key);
    }

    /** A key that is there already keeps its age. */
    public void put(K key, V value) {
        weight += weigh.applyAsLong(value) - weightOf(entries.put(key, value));
        for (Iterator<V> oldest = entries.values().iterator(); weight > mostWeight; oldest.remove()) {
            weight -= weightOf(oldest.next());
        }
    }

    public @Nullable V remove(K key) {
        V removed = entries.remove(key);
        weight -= weightOf(removed);
        return removed;
    }

    private long weightOf(@Nullable V value) {
        return value == null ? 0 : weigh.applyAsLong(value);
    }
}
