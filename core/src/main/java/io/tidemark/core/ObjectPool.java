package io.tidemark.core;

import java.lang.ref.WeakReference;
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
 * to fill it. The collector takes all spares back when it sweeps its old generation. Soft references would keep those
 * of a build's sorting through its merge, and leave it so little room that it sweeps every second.
 *
 * @param <K> spares of one kind are interchangeable
 */
public final class ObjectPool<K, T> {
    private final Map<K, Deque<WeakReference<T>>> byKind = new HashMap<>();

    public T take(K kind, Supplier<T> make) {
        T spare = poll(kind);
        return spare == null ? make.get() : spare;
    }

    /** Takes the smallest spare that has the wanted size, or else the largest, so that few have to grow. */
    public synchronized Optional<T> takeFitting(K kind, ToLongFunction<T> size, long wanted) {
        Deque<WeakReference<T>> spares = byKind.getOrDefault(kind, new ArrayDeque<>());
        Optional<T> best = spares.stream()
                .map(WeakReference::get)
                .filter(Objects::nonNull)
                .min(Comparator.comparing((T spare) -> size.applyAsLong(spare) < wanted)
                        .thenComparingLong(spare -> Math.abs(size.applyAsLong(spare) - wanted)));
        spares.removeIf(spare -> spare.refersTo(null) || spare.refersTo(best.orElse(null)));
        return best;
    }

    /** Nothing else may use the object from here on. */
    public synchronized void giveBack(K kind, T spare) {
        byKind.computeIfAbsent(kind, unused -> new ArrayDeque<>()).push(new WeakReference<>(spare));
    }

    private synchronized @Nullable T poll(K kind) {
        Deque<WeakReference<T>> spares = byKind.get(kind);
        T spare = null;
        while (spare == null && spares != null && !spares.isEmpty()) {
            spare = spares.pop().get();
        }
        return spare;
    }
}
