package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;

/** The snapshot in which a scan may have looked for rows that are missing. */
public final class ScannedSnapshot {
    private ScannedSnapshot() {}

    /** As {@link #ofPlan}, for a client that plans for itself. */
    public static Optional<Long> ofReport(TableState table, JsonNode report) {
        var request = Json.object();
        request.set("snapshot-id", report.get("snapshot-id"));
        request.set("filter", report.get("filter"));
        return ofPlan(table, request.set("select", report.get("projected-field-names")));
    }

    /** Its instant. Empty if it names none, or copies whole rows as a restore does. A join tests its columns for null. */
    public static Optional<Long> ofPlan(TableState table, JsonNode json) {
        PlanRequest request = new PlanRequest(json);
        if (table.schema().columns().stream()
                .allMatch(column -> request.uses(column.name()) && !request.testsNotNull(column))) {
            return Optional.empty();
        }
        long id = json.path("snapshot-id").asLong();
        return table.snapshots().descendingMap().values().stream()
                .takeWhile(_ -> id != 0)
                .filter(stored -> SnapshotIds.served(table, stored).id() == id)
                .map(Snapshot::instant)
                .findFirst();
    }
}
