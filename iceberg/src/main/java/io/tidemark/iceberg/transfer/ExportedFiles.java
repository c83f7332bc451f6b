package io.tidemark.iceberg.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;

/**
 * Gives an export its data files. No server stands between those and their readers, so a file that some reader would get
 * wrong is written again, with its rows in the same places.
 *
 * @param specs those of the served table. The export has no partitions.
 * @param etags by path, those under which the files are sound
 */
record ExportedFiles(
        ObjectStore source,
        ObjectStore target,
        ParquetFiles parquet,
        IcebergView view,
        Map<Integer, PartitionSpec> specs,
        JsonNode etags) {
    private static final int COPY_BYTES = 8 << 20;

    DataFile inPlace(DataFile file) {
        List<String> inPath =
                partitionFieldsOf(file).stream().map(PartitionField::name).toList();
        if (!inPath.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot export " + file.location() + " in place: only its path holds "
                    + String.join(", ", inPath) + ", which PyIceberg would misread. Leave out --in-place.");
        }
        return file;
    }

    DataFile copy(DataFile file, String key) {
        String from = IcebergPaths.toUri(file.location());
        String etag = etags.required(file.location()).asText();
        Binding binding =
                new Binding(parquet.fieldsOf(from).stream().anyMatch(field -> field.id() != null), constantsOf(file));
        ParquetSource found = parquet.inspectTrustingText(from, view.schema(), fields -> binding);
        long size = file.fileSizeInBytes();
        try (Upload upload = target.upload(key)) {
            if (found.binding().quirk() != null
                    || found.binding().displaced()
                    || !binding.constants().isEmpty()
                    || hasUuids()) {
                List<Column> columns = view.schema().columns();
                ParquetWriter writer = new ParquetWriter(columns, upload);
                parquet.open(new ParquetSource(
                                from, size, etag, found.footerLength(), found.footerChecksum(), found.rows(), binding))
                        .rows(columns)
                        .forEachRemaining(writer::write);
                size = writer.finish(key).size();
            } else {
                for (long offset = 0; offset < size; offset += COPY_BYTES) {
                    byte[] bytes = source.read(new Slice(from, offset, Math.min(COPY_BYTES, size - offset)), etag);
                    upload.write(bytes, 0, bytes.length);
                }
            }
            upload.finish();
        }
        return view.dataFile(IcebergPaths.of(target, key), size, file.recordCount(), Map.of());
    }

    /** Iceberg Java misreads the bounds of UUIDs, which other writers and earlier releases have left in files. */
    private boolean hasUuids() {
        return view.schema().columns().stream().anyMatch(column -> column.type() == Type.Primitive.UUID);
    }

    private List<PartitionField> partitionFieldsOf(DataFile file) {
        return Objects.requireNonNull(specs.get(file.specId())).fields();
    }

    private Map<Integer, String> constantsOf(DataFile file) {
        Map<Integer, String> constants = new TreeMap<>();
        List<PartitionField> fields = partitionFieldsOf(file);
        for (int i = 0; i < fields.size(); i++) {
            Column column = view.schema().column(fields.get(i).sourceId());
            Object value =
                    IcebergSchemas.fromInternal(column.type(), file.partition().get(i, Object.class));
            constants.put(column.id(), Values.text(column.type(), value));
        }
        return constants;
    }
}
