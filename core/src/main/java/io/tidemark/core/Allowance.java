package io.tidemark.core;

import java.util.function.Supplier;

/** The memory that one piece of work may use. Work asks before it allocates what its input decides the size of. */
public interface Allowance {
    /** For work whose memory its caller has claimed. */
    Allowance CLAIMED = bytes -> {};

    /**
     * May wait for its turn. Throws {@code too_large} if this much more can never be had, and {@code unavailable} if it cannot be
     * had now.
     */
    void take(long bytes);

    /** Takes the bytes that {@code allocation} is about to use. */
    default <T> T spend(long bytes, Supplier<T> allocation) {
        take(bytes);
        return allocation.get();
    }
}
