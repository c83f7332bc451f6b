package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.RunIds;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;

/** Tells which runs can have a row of an instant. The runs of compacted files wait to expire, and later instants need not read them. */
record RunLives(TableState state, ReadCache cache) {
    private record Key(TablePaths origin, long index, long run) implements CacheKey {}

    /** No file of the run is in the table outside {@code [from, until)}, in any state. */
    private record Life(long from, long until, long lastToLeave, long allUpsertedFrom) {}

    boolean spans(Index index, StoredRun stored, long instant) {
        Life life = lifeOf(index, stored);
        return life.from() <= instant && instant < life.until();
    }

    /** Whether it may have a file that is not {@linkplain DataFile#upserted upserted}. */
    boolean mayHaveDuplicates(Index index, StoredRun stored, long instant) {
        return instant < lifeOf(index, stored).allUpsertedFrom();
    }

    private Life lifeOf(Index index, StoredRun stored) {
        Key key = new Key(state.paths(), index.id(), stored.id());
        Life life = cache.ifPresent(key);
        if (life == null || (life.until() == DataFile.NOT_REMOVED && !isInTable(life.lastToLeave()))) {
            life = lifeOf(stored.run());
            cache.put(key, life, 0);
        }
        return life;
    }

    private boolean isInTable(long id) {
        return state.files().find(id) instanceof DataFile file && file.removedAt() > state.recordedThrough();
    }

    private Life lifeOf(Run run) {
        long from = Long.MAX_VALUE;
        long until = 0;
        long lastToLeave = Run.DROPPED;
        long allUpsertedFrom = 0;
        long recorded = state.recordedThrough();
        for (long id : RunIds.extremesOf(run, state)) {
            DataFile file = state.files().find(id);
            // A lookup on an older state may still see a file that this one has forgotten.
            long removedAt = file == null ? recorded : file.removedAt();
            // Other states share the outcome, and a removal that the log lacks may never be recorded.
            removedAt = removedAt > recorded ? DataFile.NOT_REMOVED : removedAt;
            from = Math.min(from, file == null ? 0 : file.addedAt());
            if (file == null || !file.upserted()) {
                allUpsertedFrom = Math.max(allUpsertedFrom, removedAt);
            }
            if (removedAt >= until) {
                until = removedAt;
                lastToLeave = id;
            }
        }
        return new Life(from, until, lastToLeave, allUpsertedFrom);
    }
}
