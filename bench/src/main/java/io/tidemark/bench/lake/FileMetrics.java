package io.tidemark.bench.lake;

import io.tidemark.format.schema.ColumnDefinition;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/** What Iceberg's writers put in a manifest about each column of a file, so that manifests have their true size. */
final class FileMetrics {
    private static final int BOUND_BYTES = 16;

    private FileMetrics() {}

    static Schema schemaOf(List<ColumnDefinition> columns) {
        return new Schema(IntStream.range(0, columns.size())
                .mapToObj(i -> Types.NestedField.optional(
                        i + 1,
                        columns.get(i).name(),
                        Types.fromTypeName(columns.get(i).type())))
                .toList());
    }

    static Metrics of(DataFile file) {
        return new Metrics(
                file.recordCount(),
                file.columnSizes(),
                file.valueCounts(),
                file.nullValueCounts(),
                null,
                file.lowerBounds(),
                file.upperBounds());
    }

    static Metrics of(WrittenFile file, Schema schema) {
        Map<Integer, Long> sizes = new HashMap<>();
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (RowGroup group : file.footer().getRow_groups()) {
            for (ColumnChunk chunk : group.getColumns()) {
                ColumnMetaData column = chunk.getMeta_data();
                Types.NestedField field =
                        schema.findField(column.getPath_in_schema().getFirst());
                Statistics statistics = column.getStatistics();
                int id = field.fieldId();
                sizes.merge(id, column.getTotal_compressed_size(), Long::sum);
                values.merge(id, column.getNum_values(), Long::sum);
                nulls.merge(id, statistics.getNull_count(), Long::sum);
                if (statistics.isSetMin_value() && column.getType() != org.apache.parquet.format.Type.INT96) {
                    // All text here is ASCII, so bytes can be cut anywhere.
                    ByteBuffer least = BinaryUtil.truncateBinaryMin(statistics.bufferForMin_value(), BOUND_BYTES);
                    ByteBuffer most = BinaryUtil.truncateBinaryMax(statistics.bufferForMax_value(), BOUND_BYTES);
                    lower.merge(id, least, BinaryOperator.minBy(orderOf(field.type())));
                    upper.merge(id, most, BinaryOperator.maxBy(orderOf(field.type())));
                }
            }
        }
        return new Metrics(file.footer().getNum_rows(), sizes, values, nulls, null, lower, upper);
    }

    private static Comparator<ByteBuffer> orderOf(Type type) {
        return Comparator.comparing(
                bound -> Conversions.<Object>fromByteBuffer(type, bound), Comparators.forType(type.asPrimitiveType()));
    }
}
