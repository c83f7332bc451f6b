package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.TableState;

/** The two steps through which every change goes. */
public final class StateMachine {
    private StateMachine() {}

    public static Verdict decide(TableState state, Change change) {
        if (state.header().dropped() && !(change instanceof Fenced)) {
            throw ErrorCode.NOT_FOUND.error("Table '" + state.name() + "' has been dropped");
        }
        return change.decide(state);
    }

    public static TableState apply(TableState state, Change change, long timeMillis) {
        Draft draft = new Draft(state, timeMillis);
        change.apply(draft);
        return draft.finish();
    }
}
