package io.tidemark.engine;

/** Whoever waits for a read. The read checks on it between its steps, on any thread, and ends once it has left. */
public interface Audience {
    ScopedValue<Audience> OF_THIS_THREAD = ScopedValue.newInstance();

    /** Throws {@code unavailable} if nobody waits any more. It is cheap. */
    void check();

    /** Ask on the thread that the read began on. */
    static Audience current() {
        return OF_THIS_THREAD.orElse(() -> {});
    }
}
