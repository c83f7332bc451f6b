package io.tidemark.interop.source;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.interop.StockClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types.NestedField;

/** Writes an Iceberg table's data files and delete files, and commits none of them. Rows have the table's current columns. */
public record SourceFiles(Table table) {
    /** All the rows must lie in the partition of the first. */
    public DataFile data(List<Object[]> rows) {
        ParquetSource written = write(table.schema(), rows);
        return DataFiles.builder(table.spec())
                .withPath(written.location())
                .withPartition(partitionOf(rows.getFirst()))
                .withFileSizeInBytes(written.size())
                .withRecordCount(written.rows())
                .build();
    }

    /** For the partition of a data file. Each key has one value for each of the named columns, in the schema's order. */
    public DeleteFile equalityDeletes(DataFile beside, List<String> columns, List<Object[]> keys) {
        org.apache.iceberg.Schema named = table.schema().select(columns);
        return deletes(beside, write(named, keys))
                .ofEqualityDeletes(columns.stream()
                        .map(named::findField)
                        .mapToInt(NestedField::fieldId)
                        .toArray())
                .build();
    }

    /** One file for several data files of one partition. Its manifest entry names none of them. */
    public DeleteFile positionDeletes(Map<DataFile, List<Integer>> positions) {
        List<Object[]> rows = positions.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().location()))
                .flatMap(entry -> entry.getValue().stream().sorted().map(position ->
                        new Object[] {entry.getKey().location(), (long) position}))
                .toList();
        ParquetSource written = write(
                new org.apache.iceberg.Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS), rows);
        return deletes(positions.keySet().iterator().next(), written)
                .ofPositionDeletes()
                .build();
    }

    public DeleteFile deletionVector(DataFile file, List<Integer> positions) {
        BaseDVFileWriter writer = new BaseDVFileWriter(
                OutputFileFactory.builderFor(table, 1, 1)
                        .format(FileFormat.PUFFIN)
                        .build(),
                _ -> null);
        try (writer) {
            positions.forEach(position ->
                    writer.delete(file.location(), position, table.specs().get(file.specId()), file.partition()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.result().deleteFiles().getFirst();
    }

    private FileMetadata.Builder deletes(DataFile beside, ParquetSource written) {
        return FileMetadata.deleteFileBuilder(table.specs().get(beside.specId()))
                .withPath(written.location())
                .withPartition(beside.partition())
                .withFileSizeInBytes(written.size())
                .withRecordCount(written.rows());
    }

    private StructLike partitionOf(Object[] row) {
        org.apache.iceberg.data.GenericRecord record = org.apache.iceberg.data.GenericRecord.create(table.schema());
        for (int i = 0; i < row.length; i++) {
            record.set(i, row[i] == null ? null : IcebergSchemas.toInternal(row[i]));
        }
        PartitionKey key = new PartitionKey(table.spec(), table.schema());
        key.partition(record);
        return key;
    }

    private ParquetSource write(org.apache.iceberg.Schema schema, List<Object[]> rows) {
        var withoutDefaults = new org.apache.iceberg.Schema(schema.columns().stream()
                .map(field -> NestedField.from(field)
                        .withInitialDefault((Literal<?>) null)
                        .withWriteDefault((Literal<?>) null)
                        .build())
                .toList());
        return StockClients.write(table, IcebergSchemas.columnsOf(withoutDefaults), rows);
    }
}
