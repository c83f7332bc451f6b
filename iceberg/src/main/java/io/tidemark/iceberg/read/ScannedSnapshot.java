package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;

/** The snapshot in which a scan may have looked for rows that are missing. */
public final class ScannedSnapshot {
    private ScannedSnapshot() {}

    /** Its instant, by a request for a plan or a report of a scan. Empty if that names none. */
    public static Optional<Long> of(TableState table, JsonNode json) {
        long id = json.path("snapshot-id").asLong();
        return table.snapshots().descendingMap().values().stream()
                .takeWhile(_ -> id != 0)
                .filter(stored -> SnapshotIds.served(table, stored).id() == id)
                .map(Snapshot::instant)
                .findFirst();
    }
}
