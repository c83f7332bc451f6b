package io.tidemark.engine.merge;

import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.timeline.state.MarkerRun;

/** Reads a whole stored run of markers, past every cache. It throws unless one copy is as written. */
@Since(7)
public record ReadMarkers(MarkerRun run) implements StorageTask<Boolean> {
    @Override
    public Boolean run(Storage node) {
        new StoredMarkers(node, run).requireWhole();
        return true;
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
