package io.tidemark.engine.cluster.server;

import io.tidemark.engine.Storage;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Keeps the list of live names in step with the catalog. What a crash leaves undone, the table's next visit does. */
final class LiveNameSync {
    private final Storage node;
    private final Catalog catalog;
    private final LiveNames names;
    private final Migrations migrations;
    private final Membership membership;
    private volatile int migratedAtLevel;

    LiveNameSync(Storage node, Migrations migrations, Membership membership) {
        this.migrations = migrations;
        this.membership = membership;
        this.node = node;
        this.catalog = new Catalog(node.store());
        this.names = new LiveNames(node.store());
    }

    Catalog catalog() {
        return catalog;
    }

    List<String> all() {
        migrateStore();
        return names.list();
    }

    /** Returns whether the name now belongs to the entry's table. */
    boolean claim(Catalog.Entry entry) {
        migrateStore();
        boolean won = catalog.claim(entry);
        if (won) {
            names.add(entry.name(), entry.tableId());
        }
        return won;
    }

    /** Returns false for a table that has not claimed its name, or is found to be dropped. */
    boolean list(Timeline timeline) {
        TableState table = timeline.known().state();
        if (names.has(table.name(), table.id())) {
            return true;
        }
        // The usual reason for a missing entry is a drop that this server has not heard of yet.
        boolean live = !timeline.fresh().state().header().dropped() && isLatestInCatalog(table);
        if (live) {
            names.add(table.name(), table.id());
        }
        return live;
    }

    boolean isLatestInCatalog(TableState table) {
        return catalog.latest(table.name())
                .filter(entry -> entry.tableId().equals(table.id()))
                .isPresent();
    }

    long instantAfterDrops(String name) {
        migrateStore();
        return Names.valid(name) ? names.instantAfterDrops(name) : 0;
    }

    void unlist(TableState dropped) {
        // Nobody has seen the instants of a table that never got its name.
        if (names.witnessed(dropped.name()).contains(new LiveNames.Entry(dropped.name(), dropped.id()))) {
            names.witnessDrop(dropped.name(), dropped.instant());
        }
        names.remove(dropped.name(), dropped.id());
    }

    void migrateStore() {
        int agreed = membership.agreedLevel();
        if (agreed > migratedAtLevel) {
            migrations.migrateStore(node, agreed);
            migratedAtLevel = agreed;
        }
    }
}
