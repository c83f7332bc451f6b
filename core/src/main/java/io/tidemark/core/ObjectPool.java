package io.tidemark.core;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Large objects that wait to be used again. A virtual machine can take longer to hand out a fresh page than a build takes
 * to fill it. The collector takes spares back when memory runs short.
 *
 * @param <K> spares of one kind are interchangeable
 */
public final class ObjectPool<K, T> {
    private final Map<K, Deque<SoftReference<T>>> byKind = new HashMap<>();

    public T take(K kind, Supplier<T> make) {
        T spare = poll(kind);
        return spare == null ? make.get() : spare;
    }

    /** Takes the smallest spare that has the wanted size, or else the largest, so that few have to grow. */
    public synchronized Optional<T> takeFitting(K kind, ToLongFunction<T> size, long wanted) {
        Deque<SoftReference<T>> spares = byKind.getOrDefault(kind, new ArrayDeque<>());
        Optional<T> best = spares.stream()
                .map(SoftReference::get)
                .filter(Objects::nonNull)
                .min(Comparator.comparing((T spare) -> size.applyAsLong(spare) < wanted)
                        .thenComparingLong(spare -> Math.abs(size.applyAsLong(spare) - wanted)));
        spares.removeIf(spare -> spare.refersTo(null) || spare.refersTo(best.orElse(null)));
        return best;
    }

    /** Nothing else may use the object from here on. */
    public synchronized void giveBack(K kind, T spare) {
        byKind.computeIfAbsent(kind, unused -> new ArrayDeque<>()).push(new SoftReference<>(spare));
    }

    private synchronized @Nullable T poll(K kind) {
        Deque<SoftReference<T>> spares = byKind.get(kind);
        T spare = null;
        while (spare == null && spares != null && !spares.isEmpty()) {
            spare = spares.pop().get();
        }
        return spare;
    }
}
