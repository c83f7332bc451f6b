package io.tidemark.timeline.log;

import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.state.TableState;
import java.util.function.Consumer;

/** The last step of a change that rests on exactly which others come before it. It runs under the lock, so it only uses memory. */
public interface Completion {
    Completion NONE = (change, state) -> change;

    /** Gives what is recorded in the place of a change that has been accepted, or refuses it by throwing. */
    Change complete(Change change, TableState state);

    /** It has been applied. If it does not become durable, the sequencer ends. */
    default void applied(TableState after) {}

    /** This one, once a check has passed. */
    default Completion after(Consumer<TableState> check) {
        return new Completion() {
            @Override
            public Change complete(Change change, TableState state) {
                check.accept(state);
                return Completion.this.complete(change, state);
            }

            @Override
            public void applied(TableState after) {
                Completion.this.applied(after);
            }
        };
    }
}
