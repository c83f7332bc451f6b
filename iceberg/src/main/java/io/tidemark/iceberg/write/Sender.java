package io.tidemark.iceberg.write;

import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The client that commits.
 *
 * @param onlyWrites its options say that its appends rest on nothing that it has read
 * @param upserts its options say that its appends are meant to replace rows
 * @param deletesAfter503 see {@link OwnCopies}
 */
public record Sender(Caller caller, Cookies cookies, boolean onlyWrites, boolean upserts, boolean deletesAfter503) {
    /** Without the table's cookie nothing shows whether it has read. */
    boolean hidesItsReads(TableState table) {
        return handleOf(table).isEmpty();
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
