package io.tidemark.spark;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.ArrayBasedMapData;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Reads a plan's Parquet file as Spark's values. Fields are found by id, since the file has the table's newest names and fields. */
final class ReplyRows {

    record Row(String file, long position, List<@Nullable Object> values) {}

    private interface Getter {
        @Nullable
        Object from(Group parent);
    }

    private ReplyRows() {}

    static List<Row> read(byte[] parquet, List<Column> columns) {
        ParquetReadOptions options = HadoopReadOptions.builder(new Configuration(false))
                .withUseHadoopVectoredIo(false)
                .build();
        try (ParquetFileReader file = new ParquetFileReader(new Bytes(parquet), options)) {
            MessageType schema = file.getFileMetaData().getSchema();
            List<Getter> getters =
                    columns.stream().map(column -> field(schema, column)).toList();
            List<Row> rows = new ArrayList<>();
            for (PageReadStore pages = file.readNextRowGroup(); pages != null; pages = file.readNextRowGroup()) {
                RecordReader<Group> records = new ColumnIOFactory()
                        .getColumnIO(schema)
                        .getRecordReader(pages, new GroupRecordConverter(schema));
                for (long left = pages.getRowCount(); left > 0; left--) {
                    Group row = records.read();
                    rows.add(new Row(
                            row.getString(columns.size(), 0),
                            row.getLong(columns.size() + 1, 0),
                            Arrays.asList(values(getters, row))));
                }
            }
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Object[] values(List<Getter> getters, Group parent) {
        return getters.stream().map(getter -> getter.from(parent)).toArray();
    }

    private static Getter field(GroupType parent, Column column) {
        for (int i = 0; i < parent.getFieldCount(); i++) {
            Type.ID id = parent.getType(i).getId();
            if (id != null && id.intValue() == column.field().id()) {
                int at = i;
                Getter present = column.children().isEmpty()
                        ? flat(parent.getType(i).asPrimitiveType(), i, column)
                        : nested(parent.getType(i).asGroupType(), i, column);
                return group -> group.getFieldRepetitionCount(at) == 0 ? null : present.from(group);
            }
        }
        throw new NoIndex("the query reads a field that Tidemark lacks");
    }

    private static Getter nested(GroupType type, int at, Column column) {
        if (column.sparkType() instanceof StructType) {
            List<Getter> fields =
                    column.children().stream().map(child -> field(type, child)).toList();
            return parent -> new GenericInternalRow(values(fields, parent.getGroup(at, 0)));
        }
        List<Getter> parts = column.children().stream()
                .map(child -> field(type.getType(0).asGroupType(), child))
                .toList();
        return column.sparkType() instanceof ArrayType
                ? parent -> repeated(parent.getGroup(at, 0), parts.get(0))
                : parent -> new ArrayBasedMapData(
                        repeated(parent.getGroup(at, 0), parts.get(0)), repeated(parent.getGroup(at, 0), parts.get(1)));
    }

    private static ArrayData repeated(Group entries, Getter part) {
        return new GenericArrayData(IntStream.range(0, entries.getFieldRepetitionCount(0))
                .mapToObj(i -> part.from(entries.getGroup(0, i)))
                .toArray());
    }

    /** A getter of another type than the file's throws, as it must for a field that has been widened since. */
    private static Getter flat(PrimitiveType type, int at, Column column) {
        if (column.sparkType() instanceof DecimalType decimal) {
            if (!LogicalTypeAnnotation.decimalType(decimal.scale(), decimal.precision())
                    .equals(type.getLogicalTypeAnnotation())) {
                throw new NoIndex("a field that the query reads has another type now");
            }
            return group -> Decimal.apply(
                    new BigDecimal(unscaled(type, group, at), decimal.scale()), decimal.precision(), decimal.scale());
        }
        if (column.sparkType() instanceof ByteType) {
            return group -> (byte) group.getInteger(at, 0);
        }
        if (column.sparkType() instanceof ShortType) {
            return group -> (short) group.getInteger(at, 0);
        }
        return switch (column.type()) {
            case "int", "date" -> group -> group.getInteger(at, 0);
            case "long", "timestamp", "timestamptz" -> group -> group.getLong(at, 0);
            case "float" -> group -> group.getFloat(at, 0);
            case "double" -> group -> group.getDouble(at, 0);
            case "boolean" -> group -> group.getBoolean(at, 0);
            case "binary" -> group -> group.getBinary(at, 0).getBytes();
            case "string" ->
                group -> UTF8String.fromBytes(group.getBinary(at, 0).getBytes());
            case Column.UUID -> group -> uuid(group.getBinary(at, 0).toByteBuffer());
            default -> throw new IllegalArgumentException("Cannot read the type " + column.type());
        };
    }

    private static BigInteger unscaled(PrimitiveType type, Group group, int at) {
        return switch (type.getPrimitiveTypeName()) {
            case INT32 -> BigInteger.valueOf(group.getInteger(at, 0));
            case INT64 -> BigInteger.valueOf(group.getLong(at, 0));
            default -> new BigInteger(group.getBinary(at, 0).getBytes());
        };
    }

    private static UTF8String uuid(ByteBuffer bytes) {
        return UTF8String.fromString(new UUID(bytes.getLong(), bytes.getLong()).toString());
    }

    private static final class Bytes implements InputFile {
        private final byte[] bytes;

        Bytes(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public long getLength() {
            return bytes.length;
        }

        @Override
        public SeekableInputStream newStream() {
            ByteArrayInputStream stream = new ByteArrayInputStream(bytes);
            return new DelegatingSeekableInputStream(stream) {
                @Override
                public long getPos() {
                    return bytes.length - stream.available();
                }

                @Override
                public void seek(long position) throws IOException {
                    stream.reset();
                    stream.skipNBytes(position);
                }
            };
        }
    }
}
