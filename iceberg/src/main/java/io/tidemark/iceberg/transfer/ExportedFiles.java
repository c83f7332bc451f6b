package io.tidemark.iceberg.transfer;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.GeoNotes;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.read.ExportInventory;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives an export its data files. No server stands between those and their readers, so every live row is read first,
 * which checks its page. A copy is written anew, in a form that all readers get right and with no dead rows.
 *
 * @param specs by the served table's ids, what its files keep in their paths. The export has no partitions.
 */
record ExportedFiles(
        ObjectStore target,
        ParquetFiles parquet,
        IcebergView view,
        Map<Integer, PartitionSpec> specs,
        ExportInventory inventory) {
    DataFile inPlace(DataFile file) {
        List<String> inPath =
                partitionFieldsOf(file).stream().map(PartitionField::name).toList();
        if (!inPath.isEmpty()) {
            throw notInPlace(
                    file, "only its path holds " + String.join(", ", inPath) + ", which PyIceberg would misread");
        }
        ParquetSource found = committed(
                file, parquet.inspectForOthers(IcebergPaths.toUri(file.location()), view.schema(), binderOf(file)));
        if (found.binding().quirk() instanceof String quirk && !quirk.equals(Binding.CUT_TIMES)) {
            throw notInPlace(file, quirk);
        }
        if (found.binding().displaced()) {
            throw notInPlace(
                    file, "it has no field ids, so Iceberg's generic reader would take its columns by position");
        }
        if (parquet.hasUuidBounds(found, view.schema().columns())) {
            throw notInPlace(file, "Iceberg Java would misread the bounds of its UUIDs");
        }
        // Other readers decode the dead rows too.
        parquet.openForCopy(found).rows(view.schema().columns()).forEachRemaining(_ -> {});
        return view.dataFile(file.location(), found.size(), found.rows(), Map.of());
    }

    DataFile copy(DataFile file, RoaringBitmap dead, String key) {
        List<Column> columns = view.schema().columns();
        ParquetSource found =
                committed(file, parquet.inspectUnchecked(IcebergPaths.toUri(file.location()), binderOf(file)));
        try (Upload upload = target.upload(key)) {
            ParquetWriter writer = new ParquetWriter(columns, upload);
            ParquetReader reader = parquet.openForCopy(found);
            reader.rowsSkipping(columns, dead::contains).forEachRemaining(row -> {
                // A dead row comes with no values.
                if (row.length > 0) {
                    writer.write(row);
                }
            });
            GeoNotes geometries = new GeoNotes(columns);
            geometries.add(reader);
            ParquetSource written = writer.finish(key, geometries.common());
            upload.finish();
            return view.dataFile(IcebergPaths.of(target, key), written.size(), written.rows(), Map.of());
        }
    }

    private Function<List<FileField>, Binding> binderOf(DataFile file) {
        return fields -> new Binding(fields.stream().anyMatch(field -> field.id() != null), constantsOf(file));
    }

    private ParquetSource committed(DataFile file, ParquetSource found) {
        inventory.requireCommitted(file.location(), found);
        return inventory.withCommittedBinding(file.location(), inventory.withCommittedDigest(file.location(), found));
    }

    private static RuntimeException notInPlace(DataFile file, String reason) {
        return ErrorCode.INVALID.error(
                "Cannot export " + file.location() + " in place: " + reason + ". Leave out --in-place.");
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
