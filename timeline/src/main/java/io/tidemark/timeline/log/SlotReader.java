package io.tidemark.timeline.log;

/** Finds the end of a log in the store, for one {@link Timeline}. */
public interface SlotReader {
    /**
     * Returns a head with all that any server had acknowledged or shown when this call began.
     *
     * @param overtaking it runs beside another search, to which it leaves a checkpoint or a long stretch of the log
     */
    Head findEnd(Head from, boolean overtaking);
}
