package io.tidemark.engine.cluster.server;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Keeps the list of live names in step with the catalog. What a crash leaves undone, the table's next visit does. */
final class LiveNameSync {
    private static final int PARALLEL_LOADS = 8;

    private final Storage node;
    private final Catalog catalog;
    private final LiveNames names;
    private volatile boolean complete;

    LiveNameSync(Storage node) {
        this.node = node;
        this.catalog = new Catalog(node.store());
        this.names = new LiveNames(node.store());
    }

    Catalog catalog() {
        return catalog;
    }

    List<String> all() {
        enterOlderTables();
        return names.list();
    }

    /** Returns whether the name now belongs to the entry's table. */
    boolean claim(Catalog.Entry entry) {
        enterOlderTables();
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
        return Names.valid(name) ? names.instantAfterDrops(name) : 0;
    }

    void unlist(TableState dropped) {
        // Nobody has seen the instants of a table that never got its name.
        if (dropped.header().level() >= TableCreated.SUCCESSION_LEVEL
                && names.witnessed(dropped.name()).contains(new LiveNames.Entry(dropped.name(), dropped.id()))) {
            names.witnessDrop(dropped.name(), dropped.instant());
        }
        names.remove(dropped.name(), dropped.id());
    }

    /** Release 0.1.0 kept only the catalog. Servers may do this side by side, and again after a crash. */
    void enterOlderTables() {
        if (!complete && !names.complete()) {
            node.scheduler().map(catalog.names(), PARALLEL_LOADS, name -> {
                catalog.latest(name).ifPresent(this::enter);
                return name;
            });
            names.markComplete();
        }
        complete = true;
    }

    private void enter(Catalog.Entry entry) {
        if (exists(entry.tableId())) {
            names.add(entry.name(), entry.tableId());
        }
        new WakeSchedule(node.store()).add(WakeSchedule.Entry.awake(0, entry.tableId()));
    }

    private boolean exists(String tableId) {
        try {
            return !new Timeline(new TableLog(node.store(), tableId), node.scheduler())
                    .known()
                    .state()
                    .header()
                    .dropped();
        } catch (DamagedObjectException damage) {
            return true;
        }
    }
}
