package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.Supplier;

/** Lets all copies of a request make one table between them, even if that one has been dropped since. */
record RepeatedCreations(Host host, HostedTables tables) {
    TableState once(String name, Caller caller, Supplier<TableState> create) {
        try {
            return create.get();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXISTS) {
                throw e;
            }
            String id = madeBy(name, caller).orElseThrow(() -> e);
            TableState own = tables.hosted(id).timeline().fresh().state();
            if (own.header().dropped()) {
                throw ErrorCode.NOT_FOUND.error("This request made table '" + name + "', which has been dropped since");
            }
            return own;
        }
    }

    /** The id of the name's table, dropped or not, that a copy of the caller's request made. */
    Optional<String> madeBy(String name, Caller caller) {
        return idEnding(caller)
                .flatMap(ending -> host.liveNames()
                        .catalog()
                        .withIdEnding(name, ending, host.node().scheduler()))
                .map(Catalog.Entry::tableId);
    }

    String newId(Caller caller) {
        String ending = idEnding(caller).orElse("");
        return host.node().scheduler().uniqueName().substring(ending.length()) + ending;
    }

    private static Optional<String> idEnding(Caller caller) {
        return caller.requestTag().map(tag -> tag.substring(Catalog.RANDOM_DIGITS));
    }
}
