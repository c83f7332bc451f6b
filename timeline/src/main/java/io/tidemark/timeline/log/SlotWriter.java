package io.tidemark.timeline.log;

import java.util.Optional;

/** Stores one sequencer's batches in turn, and makes sure of each that it is part of the history and that its loss would show. */
public interface SlotWriter {
    /**
     * For a successor, before its first slot. Returns the head that this slot follows, or nothing if another server was quicker.
     *
     * @param end as this server has just read it
     * @param restored the store has gone back since the last slot was written
     */
    Optional<Head> succeed(Head end, boolean restored);

    /** Returns false if another server has written to the log, or may have. */
    boolean write(Head before, Head next, byte[] bytes);

    /** Prepares the slot after this head, if it is a table's first or follows a seal. Returns false as {@link #write} does. */
    default boolean open(Head head) {
        return true;
    }

    /** Lets a trim take all slots up to this one, the last. Returns false as {@link #write} does. */
    default boolean cut(Head head) {
        return true;
    }

    /** Names the term for a {@link Vouch}. */
    default Optional<String> term() {
        return Optional.empty();
    }

    /** Does beforehand what a put after a gap would have to do in turn. Never waits. */
    default void lookAhead(Head head) {}
}
