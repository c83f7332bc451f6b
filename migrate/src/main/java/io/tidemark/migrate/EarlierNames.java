package io.tidemark.migrate;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.catalog.marked.LiveNames;
import io.tidemark.timeline.catalog.marked.NameEntries;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes what earlier releases did not keep beside the catalog. */
record EarlierNames(Storage node) {
    private static final String DROPS_WITNESSED = "catalog/@complete/drops";
    private static final int PARALLEL_LOADS = 8;

    /** Release 0.1.0 kept only the catalog. */
    void enterTables() {
        LiveNames names = new LiveNames(node.store());
        if (names.complete()) {
            return;
        }
        NameEntries catalog = new NameEntries(node.store());
        node.scheduler().map(catalog.names(), PARALLEL_LOADS, name -> {
            catalog.latest(name).ifPresent(entry -> {
                if (ifDropped(entry).isEmpty()) {
                    names.add(entry.name(), entry.tableId());
                }
                new WakeSchedule(node.store()).add(WakeSchedule.Entry.awake(0, entry.tableId()));
            });
            return name;
        });
        names.markComplete();
    }

    /**
     * Below level 5 a drop left no witness, and the next table of the name began at zero again, so any of them may have come furthest.
     * Until the next level is agreed, a node of 0.5.0 may still drop such a table.
     */
    void witnessDrops(int agreedLevel) {
        if (node.store().stat(DROPS_WITNESSED).isPresent()) {
            return;
        }
        LiveNames names = new LiveNames(node.store());
        NameEntries catalog = new NameEntries(node.store());
        Set<String> live =
                names.entries().stream().map(LiveNames.Entry::tableId).collect(Collectors.toSet());
        node.scheduler().map(catalog.names(), PARALLEL_LOADS, name -> {
            catalog.readableEntries(name).stream()
                    .filter(entry -> !live.contains(entry.tableId()))
                    .flatMap(entry -> ifDropped(entry).stream())
                    .mapToLong(TableState::instant)
                    .max()
                    .ifPresent(last -> names.witnessDrop(name, last));
            return name;
        });
        if (agreedLevel >= AllMigrations.SEARCHED_LEVEL) {
            node.store().putIfAbsent(DROPS_WITNESSED, new byte[0]);
        }
    }

    /** A damaged table may still be restored. */
    private Optional<TableState> ifDropped(NameEntries.Entry entry) {
        try {
            return Optional.of(new Timeline(new TableLog(node.store(), entry.tableId()), node.scheduler())
                            .known()
                            .state())
                    .filter(state -> state.header().dropped());
        } catch (DamagedObjectException damage) {
            return Optional.empty();
        }
    }
}
