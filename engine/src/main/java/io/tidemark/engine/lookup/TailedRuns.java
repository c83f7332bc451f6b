package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;

/**
 * Tells which runs and files hold only rows whose keys are in the tail. A lookup of a record key has asked the tail
 * first, so it can leave them out: they are most of an index's runs, and the ones least likely to be cached.
 */
record TailedRuns(TableState state, ReadCache cache) {
    private record Key(TablePaths origin, long index, long run) implements CacheKey {}

    boolean holds(DataFile file) {
        return inTail(file.addedAt());
    }

    boolean holds(Index index, StoredRun stored) {
        // Commits leave the tail oldest first, so what one state says of a run holds for all others.
        long oldest = cache.get(new Key(state.paths(), index.id(), stored.id()), () -> oldestCommit(stored), _ -> 0);
        return inTail(oldest);
    }

    private boolean inTail(long instant) {
        return instant > TableView.settledInstant(state)
                && state.tail().commits().containsKey(instant);
    }

    /** Returns 0, which is no commit's instant, unless all the run's files are from commits in the tail. */
    private long oldestCommit(StoredRun stored) {
        long oldest = Long.MAX_VALUE;
        for (long id : stored.run().fileIds()) {
            if (id != Run.DROPPED) {
                if (!(state.file(id) instanceof DataFile file && holds(file))) {
                    return 0;
                }
                oldest = Math.min(oldest, file.addedAt());
            }
        }
        return oldest;
    }
}
