package io.tidemark.engine.index;

import io.tidemark.engine.Settings;
import io.tidemark.engine.compaction.CompactionPlan;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;

/** How long a run's files will stay in the table. Runs are merged only with those of the same prospect, so that they expire whole. */
enum Prospect {
    LASTING,
    /** Compaction will soon replace them all, and bring new entries. */
    PASSING,
    /** Only older instants have them. */
    GONE;

    static Prospect of(Run run, TableState state, Settings settings) {
        Prospect prospect = GONE;
        for (long id : run.fileIds()) {
            if (state.files().find(id) instanceof DataFile file && !file.removed()) {
                if (state.following() != null || !CompactionPlan.joinable(file, settings)) {
                    return LASTING;
                }
                prospect = PASSING;
            }
        }
        return prospect;
    }
}
