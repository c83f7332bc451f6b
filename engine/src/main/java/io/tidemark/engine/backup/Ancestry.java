package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.BackupTrail;
import io.tidemark.store.Restarts;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.Function;

/** Refuses a cluster that does not come from its backup's states. It changes nothing. */
record Ancestry(
        Copier copier,
        BackupPlace place,
        BackupTrail trail,
        Restarts restarts,
        Function<String, LiveTable> tablesById) {
    private static final int PARALLEL_NAMES = 8;

    /** A store goes back only with a restart. The tables then tell too, since a run of 0.6.0 or on a full store takes no step. */
    void require(List<String> namesHeld) {
        if (trail.showsALoss()) {
            throw place.ofAnotherHistory("this cluster's store has gone back since its last run");
        }
        if (!trail.reachesThisStart()) {
            copier.scheduler.map(namesHeld, PARALLEL_NAMES, name -> {
                copier.progress.requireWanted();
                try {
                    if (hasGoneBack(name)) {
                        throw place.ofAnotherHistory("table '" + name + "' has gone back");
                    }
                } catch (DamagedObjectException damage) {
                    // Its copy then names it.
                }
                return name;
            });
        }
    }

    private boolean hasGoneBack(String name) {
        if (!(new Catalog(copier.backup).latest(name).orElse(null) instanceof Catalog.Entry entry)) {
            return false;
        }
        if (!new TableLog(copier.cluster, entry.tableId()).started()) {
            // With its entry, it has only lost its log.
            return !new Catalog(copier.cluster).readableEntries(name).contains(entry);
        }
        TableLog log = new TableLog(copier.backup, entry.tableId());
        long heldSlot = log.latestCheckpointSlot();
        Head now = tablesById.apply(entry.tableId()).latest();
        if (now.slot() < heldSlot) {
            return true;
        }
        Head held = log.checkpoints().read(heldSlot, now.state(), copier.scheduler);
        return now.slot() == heldSlot ? !now.token().equals(held.token()) : hasSkipped(held.state(), now.state());
    }

    private boolean hasSkipped(TableState held, TableState now) {
        boolean eventsTell = now.horizon() <= held.instant();
        return now.history().tailMap(held.instant(), false).values().stream()
                        .anyMatch(event -> event.kind() == Event.Kind.RESTORE && event.backupInstant() < held.instant())
                || (!eventsTell && trail.isEmpty() && endsInAnOutage(held));
    }

    /** The store is only known to have the run before a restart up to a time. */
    private boolean endsInAnOutage(TableState held) {
        return !held.history().isEmpty()
                && restarts.all().stream()
                        .anyMatch(restart -> restart.fromInstant() <= held.instant()
                                && held.instant() < restart.toInstant()
                                && restart.untilMillis()
                                        < held.history().lastEntry().getValue().timeMillis());
    }
}
