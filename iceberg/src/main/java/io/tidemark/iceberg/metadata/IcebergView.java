package io.tidemark.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.types.Conversions;

/**
 * A table's schema and files in Iceberg's terms. Tables are not partitioned, but an imported file may keep some
 * columns in its path. Iceberg can only say that with identity partitions, so each such set of columns has a spec.
 */
public final class IcebergView {
    private final Schema schema;
    private final org.apache.iceberg.Schema icebergSchema;
    private final Map<Set<Integer>, PartitionSpec> specsByColumns = new LinkedHashMap<>();

    public IcebergView(Schema schema, Map<String, String> properties) {
        this.schema = schema;
        this.icebergSchema = IcebergSchemas.toIceberg(schema, properties);
        specsByColumns.put(Set.of(), PartitionSpec.builderFor(icebergSchema).build());
        PathColumns.of(properties).forEach(this::addSpec);
    }

    public Schema schema() {
        return schema;
    }

    public org.apache.iceberg.Schema icebergSchema() {
        return icebergSchema;
    }

    /** In order of id. The first is unpartitioned, and is the one that writers use. */
    public List<PartitionSpec> specs() {
        return List.copyOf(specsByColumns.values());
    }

    /** Whether some file keeps the column in its path. */
    public boolean inPaths(Column column) {
        return specsByColumns.keySet().stream().anyMatch(ids -> ids.contains(column.id()));
    }

    public PartitionSpec spec(int id) {
        return specs().get(id);
    }

    public org.apache.iceberg.DataFile dataFile(String path, long size, long rows, Map<Integer, String> constants) {
        PartitionSpec spec = Objects.requireNonNull(specsByColumns.get(constants.keySet()), "spec of " + path);
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int i = 0; i < spec.fields().size(); i++) {
            Column column = schema.column(spec.fields().get(i).sourceId());
            String text = Objects.requireNonNull(constants.get(column.id()));
            partition.set(i, IcebergSchemas.toInternal(Values.parse(column.type(), text)));
        }
        return DataFiles.builder(spec)
                .withPath(path)
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition)
                .withFileSizeInBytes(size)
                .withRecordCount(rows)
                .build();
    }

    public DeleteFile deleteFile(org.apache.iceberg.DataFile data, String path, long size, long rows) {
        // Older readers tie a delete file to its data file by these bounds alone. PyIceberg cannot list an entry with
        // no sizes.
        var pathField = MetadataColumns.DELETE_FILE_PATH;
        Map<Integer, ByteBuffer> bounds =
                Map.of(pathField.fieldId(), Conversions.toByteBuffer(pathField.type(), data.location()));
        return FileMetadata.deleteFileBuilder(spec(data.specId()))
                .ofPositionDeletes()
                .withPath(path)
                .withFormat(FileFormat.PARQUET)
                .withPartition(data.partition())
                .withFileSizeInBytes(size)
                .withMetrics(new Metrics(rows, Map.of(), null, null, null, bounds, bounds))
                .withReferencedDataFile(data.location())
                .build();
    }

    private void addSpec(List<Integer> columnIds) {
        // A partition field has the same id in every spec.
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("spec-id", specsByColumns.size());
        ArrayNode fields = json.putArray("fields");
        for (int id : columnIds) {
            fields.addObject()
                    .put("name", schema.column(id).name())
                    .put("transform", "identity")
                    .put("source-id", id)
                    .put("field-id", 1000 + schema.columns().indexOf(schema.column(id)));
        }
        specsByColumns.put(Set.copyOf(columnIds), PartitionSpecParser.fromJson(icebergSchema, json));
    }
}
