package io.tidemark.cli;

import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.backup.Backup;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.backup.BackupReport;
import io.tidemark.engine.backup.LiveTable;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** Runs a backup with no node, so that nothing changes the store, and the place can be any. */
record StoppedCluster(Path store) {
    private record StoppedTable(Timeline timeline) implements LiveTable {
        @Override
        public Head latest() {
            return timeline.fresh();
        }

        @Override
        public boolean whilePinned(BooleanSupplier work) {
            return work.getAsBoolean();
        }
    }

    BackupReport backUp(ObjectStore into) {
        try (SystemScheduler scheduler = new SystemScheduler();
                ObjectStore cluster = new FolderStore(store)) {
            return new Backup(
                            scheduler,
                            cluster,
                            LogMemory.NONE,
                            id -> new StoppedTable(new Timeline(new TableLog(cluster, id), scheduler)),
                            BackupPlace.take(into, BackupPlace.Owner.of(cluster, scheduler)),
                            new BackupProgress())
                    .run();
        }
    }

    static ObjectStore copyOf(ObjectStore from, ObjectStore to) {
        from.list("", Integer.MAX_VALUE).forEach(object -> to.put(object.location(), from.get(object.location())));
        return to;
    }
}
