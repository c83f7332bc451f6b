package io.tidemark.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.spark.rdd.InputFileBlockHolder;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.Seq;

/** A scan of rows that the driver holds. Equal rows make equal scans, so Spark still reuses a broadcast of them. */
record HeldRows(StructType readSchema, String description, List<Part> parts)
        implements SupportsReportStatistics, Batch {
    /** Spark warns of a task that is larger than a megabyte. */
    private static final int PART_BYTES = 768 << 10;

    /** @param file what {@code input_file_name()} gives, by which Delta finds the files to change */
    record OfFile(String file, List<InternalRow> rows) {}

    record Part(List<String> files, List<UnsafeRow> rows) implements InputPartition {}

    static LogicalPlan relation(String name, String description, List<Attribute> output, List<OfFile> files) {
        StructType schema = DataTypeUtils.fromAttributes(Scala.seq(output));
        Seq<AttributeReference> columns =
                Scala.seq(output.stream().map(AttributeReference.class::cast).toList());
        DataSourceV2Relation relation = new DataSourceV2Relation(
                new Named(name, schema, Set.of(TableCapability.BATCH_READ)),
                columns,
                Option.empty(),
                Option.empty(),
                CaseInsensitiveStringMap.empty(),
                Option.empty());
        return new DataSourceV2ScanRelation(
                relation,
                new HeldRows(schema, description, divide(schema, files)),
                columns,
                Option.empty(),
                Option.empty());
    }

    private static List<Part> divide(StructType schema, List<OfFile> files) {
        UnsafeProjection pack = UnsafeProjection.create(schema);
        List<Part> parts = new ArrayList<>();
        long bytes = PART_BYTES;
        for (OfFile file : files) {
            for (InternalRow row : file.rows()) {
                if (bytes >= PART_BYTES) {
                    parts.add(new Part(new ArrayList<>(), new ArrayList<>()));
                    bytes = 0;
                }
                UnsafeRow packed = pack.apply(row).copy();
                Part last = parts.get(parts.size() - 1);
                last.files().add(file.file());
                last.rows().add(packed);
                bytes += packed.getSizeInBytes() + 16;
            }
        }
        return parts;
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        return parts.toArray(InputPartition[]::new);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return part -> new Reader((Part) part);
    }

    @Override
    public Statistics estimateStatistics() {
        LongSummaryStatistics sizes = parts.stream()
                .flatMap(part -> part.rows().stream())
                .mapToLong(UnsafeRow::getSizeInBytes)
                .summaryStatistics();
        return new Size(OptionalLong.of(sizes.getSum() + 1), OptionalLong.of(sizes.getCount()));
    }

    /** Plans are logged, and must not show the rows. */
    @Override
    public String toString() {
        return description;
    }

    record Size(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    private record Named(String name, StructType schema, Set<TableCapability> capabilities) implements Table {}

    private static final class Reader implements PartitionReader<InternalRow> {
        private final Part part;
        private int position = -1;
        private String file = "";

        Reader(Part part) {
            this.part = part;
        }

        @Override
        public boolean next() {
            return ++position < part.rows().size();
        }

        @Override
        public InternalRow get() {
            if (!part.files().get(position).equals(file)) {
                file = part.files().get(position);
                InputFileBlockHolder.set(file, 0, -1);
            }
            return part.rows().get(position);
        }

        @Override
        public void close() {
            InputFileBlockHolder.unset();
        }
    }
}
