package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cleanup.DroppedTableObjects;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableDropped;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * In a restored store, ends what a cut run had published, and takes away what it had not. A server does so before it serves. All
 * that start together write the same.
 */
public final class CutRuns {
    private static final Logger LOG = LoggerFactory.getLogger(CutRuns.class);
    private static final int PARALLEL_TABLES = 8;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final LiveNames names;

    private CutRuns(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.names = new LiveNames(store);
    }

    public static void settleIn(ObjectStore store, Scheduler scheduler) {
        CutRuns runs = new CutRuns(store, scheduler);
        scheduler.map(List.copyOf(RunNotes.listedIn(store).entrySet()), PARALLEL_TABLES, table -> {
            try {
                runs.settle(table.getKey(), new RunNotes(store, table.getKey(), table.getValue()));
                store.delete(table.getValue());
            } catch (DamagedObjectException damage) {
                // The other tables must be served, and the next start tries again.
                LOG.warn("A backup's last run has left table {} unfinished. {}", table.getKey(), damage.getMessage());
            }
            return true;
        });
    }

    private void settle(String id, RunNotes notes) {
        TableLog log = new TableLog(store, id);
        notes.release(slot -> slot <= log.latestCheckpointSlot());
        notes.openName().ifPresent(name -> settleName(name, id, log));
    }

    private void settleName(String name, String id, TableLog log) {
        Catalog catalog = new Catalog(store);
        Optional<Catalog.Entry> latest = catalog.latest(name);
        if (catalog.readableEntries(name).stream()
                .noneMatch(entry -> entry.tableId().equals(id))) {
            // A table that is listed has lost its entry, which its requests report.
            if (!names.has(name, id)) {
                DroppedTableObjects.deleteFiles(store, scheduler.heap(), new TablePaths(id));
                List.of(TableLog.folderOf(id), Witness.folderOf(id))
                        .forEach(folder -> store.delete(List.copyOf(
                                Copier.listing(store, List.of(folder)).keySet())));
            }
            return;
        }
        Head head = new Timeline(log, scheduler).fresh();
        if (!head.state().header().dropped()) {
            if (latest.filter(entry -> entry.tableId().equals(id)).isPresent()) {
                names.add(name, id);
                return;
            }
            log.keepAsABackup(dropped(head), scheduler);
        }
        if (!head.state().header().keepsFiles()) {
            DroppedTableObjects.deleteFiles(store, scheduler.heap(), new TablePaths(id));
        }
        names.remove(name, id);
    }

    /** The next table of its name shows that it was dropped. */
    private static Head dropped(Head last) {
        TableState state = StateMachine.apply(last.state(), new TableDropped(false), 0, null);
        return new Head(last.slot() + 1, last.token(), state.emptied());
    }
}
