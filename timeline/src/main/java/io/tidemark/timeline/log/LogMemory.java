package io.tidemark.timeline.log;

/**
 * What a server knows that no log can tell of itself: whether it was once longer.
 *
 * @param firstInstant that of the store's {@link io.tidemark.store.Era}
 */
public record LogMemory(long firstInstant, SlotNotes notes) {
    public static final LogMemory NONE = new LogMemory(0, SlotNotes.NONE);
}
