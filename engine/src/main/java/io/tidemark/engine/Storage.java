package io.tidemark.engine;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.store.ObjectStore;

/** The part of a node that reads and writes objects. Code that takes it talks to no other node and reads no setting. */
public interface Storage {
    Scheduler scheduler();

    ObjectStore store();

    ReadCache cache();

    default ParquetFiles parquet() {
        return new ParquetFiles(store(), scheduler(), cache());
    }
}
