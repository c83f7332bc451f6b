package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.OwnSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/** The updates of one commit, sorted by what they touch. Building it refuses every kind that a table cannot honour. */
final class Updates {
    final List<org.apache.iceberg.Snapshot> snapshots = new ArrayList<>();
    final Map<String, String> set = new HashMap<>();
    final Set<String> removed = new TreeSet<>();
    org.apache.iceberg.@Nullable Schema schema;

    @Nullable
    String uuid;

    @Nullable
    String location;

    /** The partition spec that it adds, or a missing node. */
    JsonNode spec = MissingNode.getInstance();

    private @Nullable Integer defaultSpecId;
    private @Nullable Long head;
    private boolean schemaIsCurrent = true;

    Updates(List<MetadataUpdate> updates) {
        updates.forEach(this::add);
        if (!Objects.equals(
                head, snapshots.isEmpty() ? null : snapshots.getLast().snapshotId())) {
            throw refuse("stage a snapshot, or roll back to one", "the main branch only moves forward, by appends");
        }
        if (!schemaIsCurrent) {
            throw refuse("add a schema without using it", "a table has one schema");
        }
    }

    static TidemarkException refuse(String what, String why) {
        return ErrorCode.INVALID.error("Cannot " + what + ": " + why + ". Nothing was changed.");
    }

    void requireSamePartitions(Schema table) {
        boolean same = table.partitioned()
                ? spec.isMissingNode() && (defaultSpecId == null || defaultSpecId == OwnSpec.ID)
                : spec.path("fields").isEmpty() && (defaultSpecId == null || defaultSpecId <= 0);
        if (!same) {
            throw refuse("change how a table is partitioned", "that is set when it is created");
        }
    }

    static void checkUnsorted(boolean unsorted) {
        if (!unsorted) {
            throw refuse("set a sort order", "compaction would not keep it");
        }
    }

    private void add(MetadataUpdate update) {
        switch (update) {
            case MetadataUpdate.AddSnapshot add -> snapshots.add(add.snapshot());
            case MetadataUpdate.SetSnapshotRef ref -> moveHead(ref);
            case MetadataUpdate.SetProperties properties -> {
                set.putAll(properties.updated());
                removed.removeAll(properties.updated().keySet());
            }
            case MetadataUpdate.RemoveProperties properties -> {
                removed.addAll(properties.removed());
                set.keySet().removeAll(properties.removed());
            }
            case MetadataUpdate.AddSchema add -> {
                schema = add.schema();
                schemaIsCurrent = false;
            }
            case MetadataUpdate.SetCurrentSchema current -> useSchema(current.schemaId());
            case MetadataUpdate.AssignUUID assign -> uuid = assign.uuid();
            case MetadataUpdate.SetLocation move -> location = move.location();
            case MetadataUpdate.UpgradeFormatVersion upgrade ->
                TableHeaders.checkFormatVersion(String.valueOf(upgrade.formatVersion()));
            case MetadataUpdate.AddPartitionSpec add -> spec = wire(add).path("spec");
            case MetadataUpdate.SetDefaultPartitionSpec chosen -> defaultSpecId = chosen.specId();
            case MetadataUpdate.AddSortOrder add ->
                checkUnsorted(wire(add).path("sort-order").path("fields").isEmpty());
            case MetadataUpdate.SetDefaultSortOrder order -> checkUnsorted(order.sortOrderId() <= 0);
            // Trino adds statistics to every insert. They are hints, which a catalog need not keep.
            case MetadataUpdate.SetStatistics _,
                    MetadataUpdate.RemoveStatistics _,
                    MetadataUpdate.SetPartitionStatistics _,
                    MetadataUpdate.RemovePartitionStatistics _ -> {}
            default ->
                throw refuse(
                        "apply the update " + wire(update).path("action"),
                        "the catalog takes appends, new columns and properties");
        }
    }

    private void moveHead(MetadataUpdate.SetSnapshotRef ref) {
        if (!ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
            throw refuse("set the branch or tag '" + ref.name() + "'", "a table has only the main branch");
        }
        head = ref.snapshotId();
    }

    /** An id of -1 stands for the schema that was added last. */
    private void useSchema(int id) {
        if (schema == null || (id != -1 && id != schema.schemaId())) {
            throw refuse("go back to schema " + id, "columns can only be added");
        }
        schemaIsCurrent = true;
    }

    private static JsonNode wire(MetadataUpdate update) {
        return Json.parse(MetadataUpdateParser.toJson(update));
    }
}
