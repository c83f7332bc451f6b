package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/** The two steps through which every change goes. */
public final class StateMachine {
    private StateMachine() {}

    public static Verdict decide(TableState state, Change change) {
        if (state.header().dropped() && !(change instanceof Fenced)) {
            throw ErrorCode.NOT_FOUND.error("Table '" + state.name() + "' has been dropped");
        }
        if (change instanceof Committed
                || change instanceof Compacted
                || change instanceof FilesWithdrawn
                || change instanceof ColumnAdded
                || change instanceof TableAltered) {
            Following.refuseWrite(state);
        }
        return change.decide(state);
    }

    public static TableState apply(TableState state, Change change, long timeMillis) {
        return apply(state, change, timeMillis, null);
    }

    public static TableState apply(TableState state, Change change, long timeMillis, @Nullable String caller) {
        Draft draft = new Draft(state, timeMillis, caller);
        change.apply(draft);
        return draft.finish();
    }
}
