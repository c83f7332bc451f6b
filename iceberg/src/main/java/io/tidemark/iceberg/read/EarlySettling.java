package io.tidemark.iceberg.read;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.timeline.state.TableState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A plan of many rows waits until the latest commits are settled. This begins that round when the next query loads the table,
 * so it runs while the engine analyses the query. Each such plan pays for one early round, however many loads there are.
 */
public final class EarlySettling {
    private final Scheduler scheduler;
    private final Server server;
    private final Set<String> tables = ConcurrentHashMap.newKeySet();

    public EarlySettling(Scheduler scheduler, Server server) {
        this.scheduler = scheduler;
        this.server = server;
    }

    public void beforeLoad(String table) {
        if (tables.remove(table)) {
            scheduler.start(() -> {
                TableState state = server.table(table);
                if (state.tail().unsettledBy(state.instant())) {
                    server.reader(state).source().settle(state.instant(), false);
                }
            });
        }
    }

    void afterLargePlan(TableState state) {
        if (state.schema().keyed()) {
            tables.add(state.name());
        }
    }
}
