package io.tidemark.engine.backup;

import io.tidemark.timeline.log.Head;
import java.util.function.BooleanSupplier;

/** A table of the running cluster, which may rest or have been dropped. */
public interface LiveTable {
    /** Has every commit that was acknowledged before this call. It wakes no table. */
    Head latest();

    /** Meanwhile cleanup deletes nothing that {@link #latest} names, unless the table is dropped or this server stalls. */
    boolean whilePinned(BooleanSupplier work);
}
