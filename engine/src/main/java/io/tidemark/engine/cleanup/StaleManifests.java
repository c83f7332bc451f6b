package io.tidemark.engine.cleanup;

import io.tidemark.engine.NodeContext;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.Supplier;

/**
 * Iceberg metadata that repeats the values in an expired file's path or partition. Its folder goes only when a later hour has the oldest
 * snapshot, which on a quiet table is never. No retained snapshot has such a file, so none uses this metadata.
 */
final class StaleManifests {
    private StaleManifests() {}

    static boolean mayRepeatValues(NodeContext node, TableState state) {
        return state.schema().partitioned() || new ReleasedFiles(node, state.paths()).mayHaveHadPathValues(state);
    }

    /** The state is asked for after the listing, since metadata that is newer than a state names files which that lacks. */
    static List<String> find(NodeContext node, TableState known, Supplier<TableState> latest) {
        if (known.snapshots().isEmpty() || !mayRepeatValues(node, known)) {
            return List.of();
        }
        // A plan of a followed table stores its delete files under the hour in which it was made.
        String folder = known.following() == null
                ? known.paths()
                        .iceberg(known.snapshots().firstEntry().getValue().timeMillis())
                : known.paths().iceberg();
        List<ObjectInfo> listed = node.store().list(folder, Integer.MAX_VALUE);
        return node.sources().namingOtherFiles(listed, latest.get(), node.parquet());
    }
}
