package io.tidemark.iceberg.write;

import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * The client that commits.
 *
 * @param onlyWrites its options say that its appends rest on nothing that it has read
 * @param deletesAfter503 see {@link OwnCopies}
 */
public record Sender(Caller caller, @Nullable Handle handle, boolean onlyWrites, boolean deletesAfter503) {
    /** The instant of a read that its commit may rest on. */
    @Nullable
    Long readOf(TableState table) {
        return handle != null && handle.isOf(table.id()) ? handle.readAt() : null;
    }
}
