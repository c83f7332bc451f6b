package io.tidemark.timeline.log;

/** How far one server has seen each log come, kept outside the stores. A note may lag or be lost, but never leads. */
public interface SlotNotes {
    SlotNotes NONE = new SlotNotes() {};

    /** Zero if there is no note. */
    default long highest(String tableId) {
        return 0;
    }

    /** Never waits. Zero takes the table's note away. */
    default void note(String tableId, long slot) {}
}
