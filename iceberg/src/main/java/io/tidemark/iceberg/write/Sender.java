package io.tidemark.iceberg.write;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The client that commits.
 *
 * @param onlyWrites its options say that its appends rest on nothing that it has read
 * @param offeredPlans it was told to let the server plan its scans
 * @param deletesAfter503 see {@link OwnCopies}
 */
public record Sender(
        Caller caller,
        Cookies cookies,
        boolean onlyWrites,
        boolean offeredPlans,
        boolean deletesAfter503,
        long arrivalMillis) {
    /** Without the table's cookie nothing shows whether it has read. A server before level 4 may have set none. */
    boolean hidesItsReads(TableState table) {
        return table.header().level() > FeatureLevel.LEAST && handleOf(table).isEmpty();
    }

    Optional<SessionReads> readsOf(TableState table) {
        return handleOf(table).map(handle -> new SessionReads(cookies, handle, arrivalMillis));
    }

    /** The instant of the read that came just before its commit. */
    @Nullable
    Long readOf(TableState table) {
        return handleOf(table).map(Handle::readAt).orElse(null);
    }

    private Optional<Handle> handleOf(TableState table) {
        return Handle.in(cookies).filter(handle -> handle.isOf(table.id()));
    }
}
