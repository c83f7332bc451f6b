package io.tidemark.engine.cluster.server;

import io.tidemark.timeline.log.Catalog;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** The tables that a server follows. Each is opened when it is first asked for, by its id or through the catalog. */
final class HostedTables {
    private final Host host;
    private final Catalog catalog;
    private final Map<String, HostedTable> byId = new ConcurrentSkipListMap<>();
    private final Map<String, HostedTable> byName = new ConcurrentSkipListMap<>();

    HostedTables(Host host, Catalog catalog) {
        this.host = host;
        this.catalog = catalog;
    }

    /** The last table to have this name, which may have been dropped. */
    Optional<HostedTable> find(String name) {
        HostedTable known = byName.get(name);
        if (known != null && !known.timeline().known().state().header().dropped()) {
            return Optional.of(known);
        }
        Optional<HostedTable> found = catalog.latest(name).map(entry -> hosted(entry.tableId()));
        found.ifPresent(table -> {
            table.timeline().known();
            byName.put(name, table);
        });
        return found;
    }

    HostedTable hosted(String id) {
        return byId.computeIfAbsent(id, unused -> new HostedTable(host, id)).started();
    }

    HostedTable alreadyHosted(String id) {
        return Optional.ofNullable(byId.get(id)).orElseThrow(Succession::notLeading);
    }

    Collection<HostedTable> named() {
        return byName.values();
    }

    Collection<HostedTable> all() {
        return byId.values();
    }
}
