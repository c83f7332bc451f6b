package io.tidemark.interop.covered;

import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import java.time.Duration;
import java.util.List;

/** A table that takes batches. A version is an instant of our own table, or a snapshot of a followed one. */
interface Target {
    Duration RETENTION = Duration.ofMinutes(1);

    Table table();

    /** Returns the version that has the batch. */
    long commit(Batch batch);

    /** The one that has only the first files. */
    long firstVersion();

    long versionOf(Rows answer);

    Read at(long version);

    /** The number of the last batch in a version, given the version of each batch. */
    int batchOf(long version, List<Long> committed);
}
