package io.tidemark.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.spark.data.SparkParquetReaders;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;

/**
 * {@code _row_id} or {@code _last_updated_sequence_number}, which every change to a table of Iceberg's version 3 carries over.
 * Only a file that was rewritten stores them, so most files cost a read of the footer.
 */
record RowLineage(FileIO io, Types.NestedField field) implements SourceScan.Derived<FileScanTask> {
    @Override
    public List<@Nullable Object> at(FileScanTask task, List<Long> positions) {
        DataFile file = task.file();
        if (file.firstRowId() == null) {
            return Collections.nCopies(positions.size(), null);
        }
        InputFile input = io.newInputFile(file);
        if (ParquetUtil.fileMetrics(input, MetricsConfig.getDefault())
                .columnSizes()
                .containsKey(field.fieldId())) {
            return stored(task, input, positions);
        }
        boolean rowId = field.fieldId() == MetadataColumns.ROW_ID.fieldId();
        return positions.stream()
                .<@Nullable Object>map(
                        position -> rowId ? Long.valueOf(file.firstRowId() + position) : file.dataSequenceNumber())
                .toList();
    }

    private List<@Nullable Object> stored(FileScanTask task, InputFile input, List<Long> positions) {
        Schema schema = new Schema(field);
        List<@Nullable Object> values = new ArrayList<>();
        try (CloseableIterable<InternalRow> all = Parquet.read(input)
                .project(schema)
                .reuseContainers()
                .createReaderFunc(
                        stored -> SparkParquetReaders.buildReader(schema, stored, PartitionUtil.constantsMap(task)))
                .build()) {
            Iterator<InternalRow> rows = all.iterator();
            for (long position = 0; values.size() < positions.size(); position++) {
                InternalRow row = rows.next();
                if (position == positions.get(values.size())) {
                    values.add(row.get(0, DataTypes.LongType));
                }
            }
            return values;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
