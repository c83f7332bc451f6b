package io.tidemark.engine.source;

import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.Optional;

/** A source's metadata, as one look at its catalog found it. */
public interface SourceHead {
    String uuid();

    /** With no key, and with every column optional, since the source may make it so at any time. */
    Schema schema();

    /** All that a worker needs to read the manifests and files of any of these snapshots. */
    String layout();

    /** Of the main branch. */
    SourceSnapshot current();

    /** Empty once the source has expired it. */
    Optional<SourceSnapshot> find(long snapshotId);

    /** After a rollback, that is later than the snapshot's own time. */
    long becameCurrentMillis(SourceSnapshot snapshot);
}
