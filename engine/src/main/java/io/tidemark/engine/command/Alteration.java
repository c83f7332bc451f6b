package io.tidemark.engine.command;

import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** A command that a later one can undo or override, so that a late copy of it would turn back time. */
public interface Alteration extends Command {
    @Override
    default Command asOf(LongSupplier seen) {
        return new Guarded(seen.getAsLong(), this);
    }

    /** Whether, between the two states, another request has changed what this one is about. */
    default boolean overtaken(TableState before, TableState now) {
        return false;
    }

    /** The records that this would undo if it came now. A setting that was put back shows in no pair of states. */
    default Optional<Predicate<Change>> wouldUndo(TableState now) {
        return Optional.empty();
    }

    /** Whether it would undo a record that came after the instant, as far as the timeline has been read. */
    default boolean wouldUndoAnyAfter(long instant, Timeline timeline) {
        return wouldUndo(timeline.known().state())
                .filter(undone -> timeline.mayHaveRecorded(undone, instant))
                .isPresent();
    }
}
