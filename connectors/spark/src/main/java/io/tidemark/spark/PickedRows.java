package io.tidemark.spark;

import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** The source's own scan, of which only the rows at an index's positions go on. No value comes from Tidemark. */
final class PickedRows implements SupportsReportStatistics, Batch {
    /** @param positions ascending, by the file's name in the column {@code fileColumn} */
    record Addresses(int fileColumn, int positionColumn, Map<String, int[]> positions) implements Serializable {
        boolean has(InternalRow row) {
            int[] wanted = positions.get(row.getString(fileColumn));
            return wanted == null || Arrays.binarySearch(wanted, Math.toIntExact(row.getLong(positionColumn))) >= 0;
        }
    }

    private final SupportsReportStatistics scan;
    private final Addresses addresses;

    PickedRows(SupportsReportStatistics scan, Addresses addresses) {
        this.scan = scan;
        this.addresses = addresses;
    }

    Set<String> files() {
        return addresses.positions().keySet();
    }

    @Override
    public StructType readSchema() {
        return scan.readSchema();
    }

    @Override
    public String description() {
        return scan.description();
    }

    @Override
    public Statistics estimateStatistics() {
        Statistics all = scan.estimateStatistics();
        long rows = addresses.positions().values().stream()
                .mapToLong(positions -> positions.length)
                .sum();
        double share = rows / (double) Math.max(rows, all.numRows().orElse(rows));
        return new HeldRows.Size(
                OptionalLong.of(
                        (long) Math.ceil(share * (double) all.sizeInBytes().orElse(Long.MAX_VALUE))),
                OptionalLong.of(rows));
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        return scan.toBatch().planInputPartitions();
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return new Readers(scan.toBatch().createReaderFactory(), addresses);
    }

    private record Readers(PartitionReaderFactory source, Addresses addresses) implements PartitionReaderFactory {
        @Override
        public PartitionReader<InternalRow> createReader(InputPartition part) {
            return source.supportColumnarReads(part)
                    ? new Reader<>(source.createColumnarReader(part), ColumnarBatch::rowIterator, addresses)
                    : new Reader<>(
                            source.createReader(part), row -> List.of(row).iterator(), addresses);
        }
    }

    private static final class Reader<T> implements PartitionReader<InternalRow> {
        private final PartitionReader<T> source;
        private final Function<T, Iterator<InternalRow>> rowsOf;
        private final Addresses addresses;
        private Iterator<InternalRow> rows = Collections.emptyIterator();
        private InternalRow row = InternalRow.empty();

        Reader(PartitionReader<T> source, Function<T, Iterator<InternalRow>> rowsOf, Addresses addresses) {
            this.source = source;
            this.rowsOf = rowsOf;
            this.addresses = addresses;
        }

        @Override
        public boolean next() throws IOException {
            do {
                while (!rows.hasNext()) {
                    if (!source.next()) {
                        return false;
                    }
                    rows = rowsOf.apply(source.get());
                }
                row = rows.next();
            } while (!addresses.has(row));
            return true;
        }

        @Override
        public InternalRow get() {
            return row;
        }

        @Override
        public void close() throws IOException {
            source.close();
        }
    }
}
