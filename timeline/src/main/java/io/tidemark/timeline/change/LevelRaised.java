package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;

/** Every node can read this feature level, so later records may use it. A table's level never falls. */
public record LevelRaised(int level) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(level > state.header().level(), state);
    }

    @Override
    public void apply(Draft draft) {
        int before = draft.header.level();
        draft.header = draft.header.atLevel(level);
        if (level >= SnapshotIds.FEATURE_LEVEL) {
            draft.header = SnapshotIds.derivedFrom(draft.instant, draft.header);
        }
        if (before < Following.LEVEL_OF_SOUND_FIRST_DELETES
                && level >= Following.LEVEL_OF_SOUND_FIRST_DELETES
                && !HeaderNote.SOUND_FIRST_DELETES.isIn(draft.header)
                && draft.following != null
                && draft.tail.log().sourceKey() != null) {
            draft.following = draft.following.withComparedAt(0);
        }
        draft.note(Event.Kind.UPGRADE, "feature level " + level);
    }
}
