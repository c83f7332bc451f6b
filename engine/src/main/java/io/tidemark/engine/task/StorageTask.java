package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;

/** A task that only reads and writes objects. */
public interface StorageTask<R> extends Task<R> {
    R run(Storage node);

    @Override
    default R run(NodeContext node) {
        return run((Storage) node);
    }
}
