package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.schema.ColumnDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table at its latest instant.
 *
 * @param latestBy the column whose greatest value decides which of a key's rows is live, if it has one
 * @param partitionBy empty if it has no partitions
 * @param storedRows superseded rows count until they are compacted
 * @param uncheckedKeys rows of its first import may share a key, so Iceberg clients are not told of the key
 * @param guessedColumns those whose types were taken from a file
 * @param expectedColumns how many of the first columns a file must have; null if that was never set
 * @param refusesMissingColumns its owner requires those of all input, also while the table is empty
 */
public record TableInfo(
        String name,
        String id,
        List<ColumnDefinition> columns,
        List<String> key,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String latestBy,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> partitionBy,
        long retainSeconds,
        long requestSeconds,
        long eraseSeconds,
        long instant,
        long oldestInstant,
        long files,
        long storedRows,
        long bytes,
        long unsettledKeys,
        boolean uncheckedKeys,
        List<String> guessedColumns,
        @Nullable Integer expectedColumns,
        boolean refusesMissingColumns,
        List<IndexStatus> indexes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Follows follows) {
    public TableInfo {
        partitionBy = partitionBy == null ? List.of() : partitionBy;
    }
    /**
     * The table that this one follows: an Iceberg table by its catalog and name, or a Delta table by its URI.
     *
     * @param zone of a Delta table's partitions, if one was named
     * @param lagSeconds how long ago it was last known to have all of the source's commits
     * @param problem why it cannot catch up, while it cannot
     */
    public record Follows(
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String catalog,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String source,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String delta,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zone,

            @Nullable Long snapshotId,
            @Nullable Double lagSeconds,
            @Nullable String problem) {}
}
