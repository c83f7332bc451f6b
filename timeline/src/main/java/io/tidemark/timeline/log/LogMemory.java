package io.tidemark.timeline.log;

import io.tidemark.store.Restarts;

/**
 * What a server knows that no log can tell of itself: whether it was once longer.
 *
 * @param firstInstant that of the store's {@link io.tidemark.store.Era}
 */
public record LogMemory(long firstInstant, Restarts restarts, SlotNotes notes) {
    public static final LogMemory NONE = new LogMemory(0, SlotNotes.NONE);

    public LogMemory(long firstInstant, SlotNotes notes) {
        this(firstInstant, Restarts.NONE, notes);
    }
}
