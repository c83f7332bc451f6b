package io.tidemark.engine.backup;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
import io.tidemark.store.ObjectStore;

/** A backup goes by what a store has now. */
record Uncached(
        @Override Scheduler scheduler,
        @Override ObjectStore store,
        @Override ReadCache cache) implements Storage {
    static Storage of(Scheduler scheduler, ObjectStore store) {
        return new Uncached(scheduler, store, new ReadCache(scheduler, 0));
    }
}
