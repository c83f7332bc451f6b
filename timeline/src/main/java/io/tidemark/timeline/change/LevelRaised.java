package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;

/** Every node can read this feature level, so later records may use it. A table's level never falls. */
public record LevelRaised(int level) implements Change {
    /** An earlier follower could lose some, so such a table is compared with its source again. */
    public static final int FIRST_TO_KEEP_LOGGED_DELETES = 5;

    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(level > state.header().level(), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.atLevel(level);
        if (level >= SnapshotIds.FEATURE_LEVEL) {
            draft.header = SnapshotIds.derivedFrom(draft.instant, draft.header);
        }
        if (level == FIRST_TO_KEEP_LOGGED_DELETES
                && draft.following != null
                && draft.tail.log().sourceKey() != null) {
            draft.following = draft.following.withComparedAt(0);
        }
        draft.note(Event.Kind.UPGRADE, "feature level " + level);
    }
}
