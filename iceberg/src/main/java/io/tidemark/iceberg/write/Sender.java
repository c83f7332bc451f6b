package io.tidemark.iceberg.write;

import io.tidemark.core.FeatureLevel;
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
    /** Without the table's cookie nothing shows whether it has read. A server before level 4 may have set none. */
    boolean hidesItsReads(TableState table) {
        return table.header().level() > FeatureLevel.LEAST && (handle == null || !handle.isOf(table.id()));
    }

    boolean beganEmpty(TableState table) {
        return handle != null && handle.isOf(table.id()) && handle.beganEmpty();
    }

    /** The instant of a read that its commit may rest on. */
    @Nullable
    Long readOf(TableState table) {
        return handle != null && handle.isOf(table.id()) ? handle.readAt() : null;
    }
}
