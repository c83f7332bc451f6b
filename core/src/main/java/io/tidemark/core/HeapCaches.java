package io.tidemark.core;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** The process's read caches, which give way to work that finds no room in the heap. */
final class HeapCaches {
    private static final Set<Cache<?, ?>> ALL = Collections.newSetFromMap(new WeakHashMap<>());

    private HeapCaches() {}

    static synchronized void add(Cache<?, ?> cache) {
        ALL.add(cache);
    }

    /** Returns false if they were empty already. */
    static boolean empty() {
        List<Cache<?, ?>> filled;
        synchronized (HeapCaches.class) {
            filled = ALL.stream().filter(cache -> cache.estimatedSize() > 0).toList();
        }
        filled.forEach(Cache::invalidateAll);
        return !filled.isEmpty();
    }
}
