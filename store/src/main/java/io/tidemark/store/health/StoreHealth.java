package io.tidemark.store.health;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a cluster's stores are doing, as one process sees them. None of it affects an answer. */
public interface StoreHealth {
    StoreHealth UNWATCHED = new StoreHealth() {};

    /** Enough to find the one well store among eight for two objects. */
    int MOST_DRAWS = 512;

    /** Whether an object of another name could go to another store. */
    default boolean hasChoice() {
        return false;
    }

    /** Whether a new object had better take another name, because this one leads to a store that limps. */
    default boolean shouldPassOver(String location) {
        return false;
    }

    /** Whether this draw is turned down. A store that is slower than its peers turns down a share of them, so it need not be overloaded first. */
    default boolean declines(String location) {
        return shouldPassOver(location);
    }

    default List<StoreTrouble> troubles() {
        return List.of();
    }

    /** Tries a store now, and returns whether it took a write and a read quickly. */
    default boolean isQuick(int store) {
        return false;
    }

    /** An object's name decides its store, so this draws random names until their objects avoid those that limp. */
    default <T> T choose(Supplier<T> draw, Function<T, List<String>> locations) {
        T name = draw.get();
        for (int i = 1; i < MOST_DRAWS && locations.apply(name).stream().anyMatch(this::declines); i++) {
            name = draw.get();
        }
        return name;
    }
}
