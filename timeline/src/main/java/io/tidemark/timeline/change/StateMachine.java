package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.FileSet;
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
                || (change instanceof TableAltered altered && !altered.suitsAFollowedTable())) {
            Following.refuseWrite(state);
        }
        Verdict verdict = change.decide(state);
        if (state.files().nextId() >= FileSet.MOST_IDS && verdict.equals(Verdict.RECORD) && bringsFiles(change)) {
            throw ErrorCode.TOO_LARGE.error("Table '" + state.name() + "' has had " + FileSet.MOST_IDS
                    + " files, which is the limit for a table's whole life. Go on in a new table.");
        }
        return verdict;
    }

    private static boolean bringsFiles(Change change) {
        return change instanceof Committed || change instanceof SnapshotsFollowed || change instanceof FilesStaged;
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
