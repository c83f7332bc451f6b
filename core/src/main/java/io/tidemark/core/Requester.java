package io.tidemark.core;

/** Whoever waits for a {@linkplain Scheduler#bound bounded} request, and holds its share of the server. */
public interface Requester {
    boolean isWaiting();

    /** See {@link Scheduler#stepAside}. */
    default void stepAside() {}

    /** Gives back the memory that was reserved for the request, until the result is closed. */
    default Scheduler.Bound lendMemory() {
        return () -> {};
    }
}
