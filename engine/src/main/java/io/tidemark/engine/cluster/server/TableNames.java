package io.tidemark.engine.cluster.server;

import io.tidemark.engine.Storage;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A server's way to the catalog. What a crash leaves undone there, the table's next visit does. */
final class TableNames {
    private static final Duration AGENDA_CHECK_INTERVAL = Duration.ofMinutes(10);

    private final Storage node;
    private final Catalog catalog;
    private final Migrations migrations;
    private final Membership membership;
    private volatile int migratedAtLevel;
    private volatile long nextAgendaCheckNanos;

    TableNames(Storage node, Migrations migrations, Membership membership) {
        this.node = node;
        this.migrations = migrations;
        this.membership = membership;
        this.catalog = Catalog.of(node.store(), node.scheduler(), () -> migratedAtLevel);
        this.nextAgendaCheckNanos = node.scheduler().nanoTime();
    }

    Catalog catalog() {
        migrateStore();
        return catalog;
    }

    NameState of(String name) {
        return catalog().stateOf(name);
    }

    /** False for a table that has not claimed its name, or is known to be dropped. */
    boolean isNamed(TableState table) {
        NameState name = of(table.name());
        return name.isLive() && name.isOf(table.id());
    }

    /** Its request ids come first, since the next table may follow at once. */
    NameState free(TableState dropped) {
        new ForerunnerRequests(node).save(dropped);
        return catalog().record(new NameChange.Freed(dropped.name(), dropped.id(), dropped.instant()));
    }

    /** A resting table with no entry would never be cleaned or erased again. One that is added needlessly has the lowest rank. */
    void restoreAgenda(List<WakeSchedule.Entry> agenda) {
        long now = node.scheduler().nanoTime();
        if (now - nextAgendaCheckNanos >= 0) {
            Set<String> scheduled =
                    agenda.stream().map(WakeSchedule.Entry::tableId).collect(Collectors.toSet());
            catalog().live().stream()
                    .filter(live -> !scheduled.contains(live.tableId()))
                    .forEach(live -> new WakeSchedule(node.store()).add(WakeSchedule.Entry.awake(0, live.tableId())));
            nextAgendaCheckNanos = now + AGENDA_CHECK_INTERVAL.toNanos();
        }
    }

    void migrateStore() {
        int agreed = membership.agreedLevel();
        if (agreed > migratedAtLevel) {
            migrations.migrateStore(node, agreed);
            migratedAtLevel = agreed;
        }
    }
}
