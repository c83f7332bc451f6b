package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/**
 * A source's metadata as it was at a snapshot. After a replacement, Iceberg's planner would read that snapshot's bounds
 * and partitions in today's types, or fail on a spec that does not fit the earlier ones.
 */
final class EarlierMetadata {
    private EarlierMetadata() {}

    /** The snapshot must name its schema. */
    static TableMetadata at(Snapshot snapshot, TableMetadata today, FileIO io) {
        ObjectNode json = (ObjectNode) Json.parse(TableMetadataParser.toJson(today));
        json.remove(List.of("refs", "snapshot-log", "metadata-log"));
        json.put("current-snapshot-id", snapshot.snapshotId()).put("current-schema-id", snapshot.schemaId());
        json.put("default-sort-order-id", 0)
                .putArray("sort-orders")
                .add(Json.parse(SortOrderParser.toJson(SortOrder.unsorted())));
        // Only the default spec is checked against the schema, and no manifest has this one.
        ArrayNode specs = json.put("default-spec-id", -1).putArray("partition-specs");
        specs.addObject().put("spec-id", -1).putArray("fields");
        snapshot.allManifests(io).stream()
                .map(ManifestFile::partitionSpecId)
                .distinct()
                .forEach(id -> specs.add(Json.parse(PartitionSpecParser.toJson(today.spec(id)))));
        return TableMetadataParser.fromJson(json);
    }
}
