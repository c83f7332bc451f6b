package io.tidemark.delta;

import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.defaults.internal.data.DefaultColumnarBatch;
import io.delta.kernel.defaults.internal.data.vector.DefaultGenericVector;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.data.GenericRow;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.internal.util.VectorUtils;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Gatherers;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads checkpoints for Kernel with our own reader, where Kernel's would need Hadoop. It gives one share of each file's rows. */
record KernelParquet(TableFolder table, LogListing log, int share, int shares) implements ParquetHandler {
    private static final int ROWS_PER_BATCH = 1_024;

    @Override
    public CloseableIterator<FileReadResult> readParquetFiles(
            CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> hint) {
        List<Column> columns =
                DeltaSchema.parse(schema.toJson(), false).schema().columns();
        return files.flatMap(file -> {
            String location = KernelFiles.locate(table, file.getPath());
            Iterator<Object[]> rows = rowsOf(location, columns);
            return Utils.toCloseableIterator(
                    StreamSupport.stream(Spliterators.spliteratorUnknownSize(rows, Spliterator.ORDERED), false)
                            .gather(Gatherers.windowFixed(ROWS_PER_BATCH))
                            .map(some -> new FileReadResult(batchOf(some, schema), file.getPath()))
                            .iterator());
        });
    }

    @Override
    public CloseableIterator<DataFileStatus> writeParquetFiles(
            String folder,
            CloseableIterator<FilteredColumnarBatch> rows,
            List<io.delta.kernel.expressions.Column> withStatistics) {
        throw KernelFiles.readOnly();
    }

    @Override
    public void writeParquetFileAtomically(String path, CloseableIterator<FilteredColumnarBatch> rows) {
        throw KernelFiles.readOnly();
    }

    /** Kernel's vectors of JSON are views on its rows. */
    static boolean made(ColumnarBatch batch) {
        return batch.getColumnVector(0) instanceof DefaultGenericVector;
    }

    private Iterator<Object[]> rowsOf(String location, List<Column> columns) {
        ParquetFiles parquet = table.parquetFor(log.describe(location));
        ParquetSource source = parquet.inspectUnchecked(location, _ -> Binding.BY_NAME);
        if (shares == 1) {
            return parquet.open(source).rows(columns);
        }
        RoaringBitmap positions = new RoaringBitmap();
        positions.add((long) source.rows() * share / shares, (long) source.rows() * (share + 1) / shares);
        // Every share has a part of every sidecar.
        List<Column> sidecar = columns.stream()
                .filter(column -> column.name().equals("sidecar"))
                .toList();
        if (!sidecar.isEmpty()) {
            Iterator<Object[]> named = parquet.open(source).rows(sidecar);
            for (int position = 0; named.hasNext(); position++) {
                if (named.next()[0] != null) {
                    positions.add(position);
                }
            }
        }
        return parquet.fetch(source, columns, positions.toArray()).iterator();
    }

    private static ColumnarBatch batchOf(List<Object[]> rows, StructType schema) {
        ColumnVector[] vectors = new ColumnVector[schema.length()];
        Arrays.setAll(vectors, i -> {
            DataType type = schema.at(i).getDataType();
            return DefaultGenericVector.fromArray(
                    type, rows.stream().map(row -> forKernel(row[i], type)).toArray());
        });
        return new DefaultColumnarBatch(rows.size(), schema, vectors);
    }

    /** The log's lists and maps hold only text. */
    @SuppressWarnings("unchecked")
    private static @Nullable Object forKernel(@Nullable Object value, DataType type) {
        if (value == null) {
            return null;
        }
        return switch (type) {
            case ArrayType list -> VectorUtils.buildArrayValue((List<?>) value, list.getElementType());
            case MapType _ -> VectorUtils.stringStringMapValue((Map<String, String>) value);
            case StructType struct -> {
                Map<Integer, @Nullable Object> fields = new HashMap<>();
                for (Object field : ((Map<?, ?>) value).values()) {
                    StructField declared = struct.at(fields.size());
                    fields.put(
                            fields.size(),
                            field instanceof String text && declared.getName().equals("path")
                                    ? LoggedPaths.marked(text)
                                    : forKernel(field, declared.getDataType()));
                }
                yield new GenericRow(struct, fields);
            }
            default -> value;
        };
    }
}
