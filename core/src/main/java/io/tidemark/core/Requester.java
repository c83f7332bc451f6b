package io.tidemark.core;

import java.time.Duration;

/** Whoever waits for a {@linkplain Scheduler#bound bounded} request, and holds its share of the server. */
public interface Requester {
    boolean isWaiting();

    /** For its {@link Deadline}. Work that nobody could take elsewhere waits as long as it must. */
    default Duration longestInLine() {
        return Duration.ofDays(1);
    }

    /** See {@link Scheduler#stepAside}. */
    default void stepAside() {}

    /** See {@link Scheduler#awaitWhole}. */
    default void awaitWhole(HeapAccount account) {}

    /** Gives back the memory that was reserved for the request, until the result is closed. */
    default Scheduler.Bound lendMemory() {
        return () -> {};
    }
}
