package io.tidemark.engine.cluster.server;

import io.tidemark.engine.backup.LiveTable;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Timeline;
import java.util.function.BooleanSupplier;

/** Reads a table's log without opening the table, so that a backup of thousands closes none that are in use. */
final class BackedUpTable implements LiveTable {
    private final HostedTables tables;
    private final String id;
    private final Timeline timeline;

    BackedUpTable(Host host, HostedTables tables, String id) {
        this.tables = tables;
        this.id = id;
        this.timeline = tables.all().stream()
                .filter(table -> table.timeline().loaded() && table.known().id().equals(id))
                .findFirst()
                .map(HostedTable::timeline)
                .orElseGet(() -> new Timeline(host.logOf(id), host.node().scheduler()));
    }

    @Override
    public Head latest() {
        return timeline.fresh();
    }

    @Override
    public boolean whilePinned(BooleanSupplier work) {
        return tables.hosted(id).whilePinned((_, _) -> work.getAsBoolean());
    }
}
