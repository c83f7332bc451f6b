package io.tidemark.timeline.log;

import java.util.Optional;

/** How far one server has seen each log come, kept outside the stores. A note may lag or be lost, but never leads. */
public interface SlotNotes {
    SlotNotes NONE = new SlotNotes() {};

    /** A slot, its batch's token, and its last instant. */
    record Note(long slot, String token, long instant) {
        static Note of(Head head) {
            return new Note(head.slot(), head.token(), head.state().instant());
        }
    }

    default Optional<Note> newest(String tableId) {
        return Optional.empty();
    }

    /** Never waits. */
    default void note(String tableId, Note note) {}

    /** Never waits. */
    default void forget(String tableId) {}
}
