package io.tidemark.store.gate;

import io.tidemark.core.Urgency;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Attempts that wait, the most urgent first. Not thread-safe. */
final class Line {
    /** One turn in so many goes to the longest wait, so that all work ends. */
    private static final int TURNS_OF_A_ROUND = 8;

    private final Map<Urgency, Set<Gate.Pass>> waiting = new EnumMap<>(Urgency.class);
    private long turns;

    void add(Gate.Pass pass) {
        waiting.computeIfAbsent(pass.urgency, unused -> new LinkedHashSet<>()).add(pass);
    }

    void remove(Gate.Pass pass) {
        waiting.computeIfPresent(pass.urgency, (urgency, passes) -> {
            passes.remove(pass);
            return passes.isEmpty() ? null : passes;
        });
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    Stream<Gate.Pass> all() {
        return waiting.values().stream().flatMap(Set::stream);
    }

    /** Takes out the next whose turn it is, among the first of each class that may go. */
    Optional<Gate.Pass> take(Predicate<Gate.Pass> mayGo) {
        Stream<Gate.Pass> firsts = waiting.values().stream()
                .map(passes -> passes.iterator().next())
                .filter(mayGo);
        Optional<Gate.Pass> next = (turns + 1) % TURNS_OF_A_ROUND == 0
                ? firsts.min(Comparator.comparingLong(pass -> pass.number))
                : firsts.findFirst();
        next.ifPresent(pass -> {
            turns++;
            remove(pass);
        });
        return next;
    }
}
