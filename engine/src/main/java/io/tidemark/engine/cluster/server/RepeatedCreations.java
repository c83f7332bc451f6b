package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.catalog.NameState;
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
            NameState now = host.names().of(name);
            String ending = idEnding(caller).filter(now::hadIdEnding).orElseThrow(() -> e);
            return Optional.ofNullable(now.tableId())
                    .filter(id -> id.endsWith(ending))
                    .map(id -> tables.hosted(id).timeline().fresh().state())
                    .filter(own -> !own.header().dropped())
                    .orElseThrow(() -> ErrorCode.NOT_FOUND.error(
                            "This request made table '" + name + "', which has been dropped since"));
        }
    }

    static Optional<String> idEnding(Caller caller) {
        return caller.requestTag().map(tag -> tag.substring(NameState.RANDOM_DIGITS));
    }
}
