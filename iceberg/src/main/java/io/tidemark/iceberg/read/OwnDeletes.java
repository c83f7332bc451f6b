package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.TablePaths;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import java.util.List;

/** Finds commits that delete or replace rows which they wrote themselves. No incremental scan applies deletes. */
record OwnDeletes(NodeContext context, CatalogTable table) {
    private static final long CACHED_BYTES = 64;

    private record Key(TablePaths origin, long instant) implements CacheKey {}

    boolean mayBeIn(Snapshot snapshot) {
        try {
            return context.cache()
                    .get(new Key(table.state().paths(), snapshot.instant()), () -> areIn(snapshot), _ -> CACHED_BYTES);
        } catch (DamagedObjectException unknown) {
            // Whoever reads the snapshot hears of the damage, and a writer need not.
            return true;
        }
    }

    private boolean areIn(Snapshot snapshot) {
        long at = table.lastInstantOf(snapshot);
        List<DataFile> touched = table.state().files().addedAt(snapshot.instant()).stream()
                .filter(file -> table.state().tail().mayHaveDeletes(file, at))
                .toList();
        return !touched.isEmpty()
                && table.reader().deadPositions(touched, at).values().stream().anyMatch(dead -> !dead.isEmpty());
    }
}
