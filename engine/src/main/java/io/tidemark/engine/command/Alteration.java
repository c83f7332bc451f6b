package io.tidemark.engine.command;

import io.tidemark.timeline.state.TableState;
import java.util.function.LongSupplier;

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
}
