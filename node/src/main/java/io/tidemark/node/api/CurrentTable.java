package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.timeline.state.TableState;
import java.util.function.Supplier;

/** Spares the hot routes a look at the catalog. */
final class CurrentTable {
    private CurrentTable() {}

    /**
     * Runs a call by a table's name. The server may still know a dropped table by that name while a new one has taken
     * it, so before believing "not found" this checks the name and tries again.
     */
    static <T> T call(Server server, String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            server.table(name);
            return call.get();
        }
    }

    /** See {@link Server#asRead}. */
    static TableState asRead(Server server, String name) {
        return server.asRead(server.table(name));
    }
}
