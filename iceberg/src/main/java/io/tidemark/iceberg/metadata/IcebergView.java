package io.tidemark.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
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
 * A table's schema and files in Iceberg's terms. Spec 0 has no fields, and serves the files with no partition. A table with {@code partition_by} has an {@link OwnSpec} too. An imported file may keep some
 * columns in its path. Iceberg can only say that with identity partitions, so each such set of columns has a spec.
 */
public final class IcebergView {
    private final Schema schema;
    private final org.apache.iceberg.Schema icebergSchema;
    private final List<PartitionSpec> specs = new ArrayList<>();
    private final Map<Set<Integer>, PartitionSpec> specsByColumns = new HashMap<>();

    public IcebergView(Schema schema, Map<String, String> properties) {
        this.schema = schema;
        this.icebergSchema = IcebergSchemas.toIceberg(schema, properties);
        specs.add(PartitionSpec.builderFor(icebergSchema).build());
        specsByColumns.put(Set.of(), specs.getFirst());
        if (schema.partitioned()) {
            specs.add(OwnSpec.of(schema, icebergSchema));
        }
        PathColumns.of(properties).forEach(this::addSpec);
    }

    public Schema schema() {
        return schema;
    }

    public org.apache.iceberg.Schema icebergSchema() {
        return icebergSchema;
    }

    /** In order of id. */
    public List<PartitionSpec> specs() {
        return List.copyOf(specs);
    }

    /** The one that writers use. */
    public PartitionSpec defaultSpec() {
        return specs.get(schema.partitioned() ? OwnSpec.ID : 0);
    }

    public boolean isOwnSpec(int id) {
        return schema.partitioned() && id == OwnSpec.ID;
    }

    /** Whether some file keeps the column in its path. */
    public boolean inPaths(Column column) {
        return specsByColumns.keySet().stream().anyMatch(ids -> ids.contains(column.id()));
    }

    public PartitionSpec spec(int id) {
        return specs.get(id);
    }

    /** Values in its path come before its partition, since a reader would otherwise lack them. */
    public org.apache.iceberg.DataFile dataFile(String path, long size, long rows, Binding binding) {
        return binding.constants().isEmpty()
                        && binding.partition() instanceof Partition partition
                        && !partition.equals(Partition.OTHER)
                ? dataFile(path, size, rows, defaultSpec(), OwnSpec.valuesOf(partition, schema, defaultSpec()))
                : dataFile(path, size, rows, binding.constants());
    }

    public org.apache.iceberg.DataFile dataFile(String path, long size, long rows, Map<Integer, String> constants) {
        PartitionSpec spec = Objects.requireNonNull(specsByColumns.get(constants.keySet()), "spec of " + path);
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int i = 0; i < spec.fields().size(); i++) {
            Column column = schema.column(spec.fields().get(i).sourceId());
            String text = Objects.requireNonNull(constants.get(column.id()));
            partition.set(i, IcebergSchemas.toInternal(Values.parse(column.type(), text)));
        }
        return dataFile(path, size, rows, spec, partition);
    }

    private static org.apache.iceberg.DataFile dataFile(
            String path, long size, long rows, PartitionSpec spec, PartitionData partition) {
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
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("spec-id", specs.size());
        ArrayNode fields = json.putArray("fields");
        for (int id : columnIds) {
            fields.addObject()
                    .put("name", schema.column(id).name())
                    .put("transform", "identity")
                    .put("source-id", id)
                    .put("field-id", OwnSpec.idOfIdentity(schema, id));
        }
        specs.add(PartitionSpecParser.fromJson(icebergSchema, json));
        specsByColumns.put(Set.copyOf(columnIds), specs.getLast());
    }
}
