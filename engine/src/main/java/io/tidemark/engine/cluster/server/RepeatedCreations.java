package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.Supplier;

/** Lets all copies of a request make one table between them, even if that one has been dropped since. */
record RepeatedCreations(Host host, HostedTables tables) {
    private static final int RANDOM_DIGITS = 16;

    /** Each costs a read, and a table that is made every night has thousands. */
    private static final int GENERATIONS_SEARCHED = 16;

    FreeName bind(String name, FreeName vacancy, Caller caller) {
        if (madeBy(name, caller).isPresent()) {
            throw ErrorCode.EXISTS.error("This request has already made table '" + name + "'");
        }
        return new FreeName(vacancy.generation(), idEnding(caller).orElse(""));
    }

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

    private Optional<String> madeBy(String name, Caller caller) {
        return idEnding(caller)
                .flatMap(ending -> host.liveNames().catalog().newest(name, GENERATIONS_SEARCHED).stream()
                        .map(Catalog.Entry::tableId)
                        .filter(id -> id.endsWith(ending))
                        .findFirst());
    }

    private static Optional<String> idEnding(Caller caller) {
        return caller.requestTag().map(tag -> tag.substring(RANDOM_DIGITS));
    }
}
