package io.tidemark.engine.cleanup;

import io.tidemark.core.Heap;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import java.util.List;

/**
 * What a dropped table leaves on the store. Dropping is final, so any server may delete it.
 */
public final class DroppedTableObjects {
    private final ObjectStore store;
    private final Heap heap;
    private final Timeline timeline;

    public DroppedTableObjects(ObjectStore store, Heap heap, Timeline timeline) {
        this.heap = heap;
        this.store = store;
        this.timeline = timeline;
    }

    public void delete() {
        Head head = timeline.forgetDroppedContents();
        if (!head.state().header().keepsFiles()) {
            deleteFiles(store, heap, head.state().paths());
        }
        timeline.keepOnlyACheckpoint(head);
        TablePaths paths = head.state().paths();
        store.discardUnfinished(
                List.of(paths.root(), paths.incoming(), TableLog.folderOf(paths.tableId())),
                // Another server may be writing the same checkpoint.
                write -> !(write.target() instanceof String target)
                        || !target.startsWith(TableLog.folderOf(paths.tableId()))
                        || timeline.log().isTrimmedBy(head.slot(), target)
                        || timeline.log().isPageLeftBy(head.state(), target));
    }

    /** All but the log. */
    public static void deleteFiles(ObjectStore store, Heap heap, TablePaths paths) {
        for (String folder : List.of(
                paths.root(),
                paths.incoming(),
                FooterPacks.folderOf(paths.tableId()),
                ReleasedFiles.witnessFolder(paths))) {
            Stretches.of(store, folder, heap).forEach(store::delete);
        }
    }
}
