package io.tidemark.bench.lake;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/** Writes files with parquet-java, set up as the engines that use it do. All use zstd, and pages of up to 1 MiB. */
enum StockParquet {
    /** With INT96 times and page checksums, and with no field ids. */
    SPARK("spark_schema", Map.of("org.apache.spark.version", "4.1.4"), 1 << 20),
    ICEBERG("table", Map.of(), 2 << 20);

    static final long ROW_GROUP_BYTES = 128 << 20;
    private static final int ZSTD_LEVEL = 3;

    private final String messageName;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Map<String, String> footerEntries;

    private final int dictionaryBytes;

    StockParquet(String messageName, Map<String, String> footerEntries, int dictionaryBytes) {
        this.messageName = messageName;
        this.footerEntries = footerEntries;
        this.dictionaryBytes = dictionaryBytes;
    }

    /** Field ids count from one. */
    MessageType schemaOf(List<ColumnDefinition> columns) {
        Types.MessageTypeBuilder message = Types.buildMessage();
        for (int i = 0; i < columns.size(); i++) {
            PrimitiveType field =
                    typeOf(columns.get(i).type()).named(columns.get(i).name());
            message.addField(this == ICEBERG ? field.withId(i + 1) : field);
        }
        return message.named(messageName);
    }

    private Types.PrimitiveBuilder<PrimitiveType> typeOf(String type) {
        return switch (type) {
            case "string" -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
            case "int" -> Types.optional(PrimitiveTypeName.INT32);
            case "long" -> Types.optional(PrimitiveTypeName.INT64);
            case "timestamptz" ->
                this == SPARK
                        ? Types.optional(PrimitiveTypeName.INT96)
                        : Types.optional(PrimitiveTypeName.INT64)
                                .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MICROS));
            default -> throw new IllegalArgumentException("Cannot write a column of type " + type);
        };
    }

    /** A file of one row group, unless it is very large. */
    byte[] toBytes(MessageType schema, Stream<Object[]> rows) {
        return toBytes(schema, rows, List.of());
    }

    /** @param plainColumns the writer would try a dictionary for these and drop it, which is half of its work */
    byte[] toBytes(MessageType schema, Stream<Object[]> rows, List<String> plainColumns) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        write(file, schema, rows, ROW_GROUP_BYTES, plainColumns);
        return file.toByteArray();
    }

    /** Returns the file's size, and leaves the stream open. */
    long write(OutputStream target, MessageType schema, Stream<Object[]> rows, long rowGroupBytes) {
        return write(target, schema, rows, rowGroupBytes, List.of());
    }

    private long write(
            OutputStream target,
            MessageType schema,
            Stream<Object[]> rows,
            long rowGroupBytes,
            List<String> plainColumns) {
        CountingOutputStream counted = new CountingOutputStream(CloseShieldOutputStream.wrap(target));
        Builder builder = new Builder(new StreamFile(counted), new RowSupport(schema, footerEntries));
        plainColumns.forEach(column -> builder.withDictionaryEncoding(column, false));
        try (ParquetWriter<Object[]> writer = builder.withConf(new PlainParquetConfiguration())
                .withCodecFactory(new Zstd())
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withRowGroupSize(rowGroupBytes)
                .withDictionaryPageSize(dictionaryBytes)
                .withPageWriteChecksumEnabled(this == SPARK)
                .build()) {
            for (Iterator<Object[]> each = rows.iterator(); each.hasNext(); ) {
                writer.write(each.next());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return counted.getByteCount();
    }

    private static final class Builder extends ParquetWriter.Builder<Object[], Builder> {
        private final RowSupport support;

        Builder(OutputFile file, RowSupport support) {
            super(file);
            this.support = support;
        }

        @Override
        protected Builder self() {
            return this;
        }

        @Override
        protected WriteSupport<Object[]> getWriteSupport(ParquetConfiguration configuration) {
            return support;
        }

        @Override
        @SuppressWarnings("deprecation")
        protected WriteSupport<Object[]> getWriteSupport(Configuration configuration) {
            return support;
        }
    }

    private static final class RowSupport extends WriteSupport<Object[]> {
        private final MessageType schema;
        private final Map<String, String> footerEntries;

        @SuppressWarnings("NullAway.Init")
        private RecordConsumer consumer;

        RowSupport(MessageType schema, Map<String, String> footerEntries) {
            this.schema = schema;
            this.footerEntries = footerEntries;
        }

        @Override
        public WriteContext init(ParquetConfiguration configuration) {
            return new WriteContext(schema, footerEntries);
        }

        @Override
        @SuppressWarnings("deprecation")
        public WriteContext init(Configuration configuration) {
            return new WriteContext(schema, footerEntries);
        }

        @Override
        public void prepareForWrite(RecordConsumer consumer) {
            this.consumer = consumer;
        }

        @Override
        public void write(Object[] row) {
            consumer.startMessage();
            for (int column = 0; column < row.length; column++) {
                if (row[column] != null) {
                    consumer.startField(schema.getFieldName(column), column);
                    add(row[column], schema.getType(column).asPrimitiveType().getPrimitiveTypeName());
                    consumer.endField(schema.getFieldName(column), column);
                }
            }
            consumer.endMessage();
        }

        private void add(Object value, PrimitiveTypeName type) {
            switch (value) {
                case Integer number -> consumer.addInteger(number);
                case Long number -> consumer.addLong(number);
                case Instant time when type == PrimitiveTypeName.INT96 -> consumer.addBinary(int96(time));
                case Instant time -> consumer.addLong(ChronoUnit.MICROS.between(Instant.EPOCH, time));
                default ->
                    consumer.addBinary(Binary.fromConstantByteArray(((String) value).getBytes(StandardCharsets.UTF_8)));
            }
        }

        private static Binary int96(Instant instant) {
            LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
            return Binary.fromConstantByteArray(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putLong(time.toLocalTime().toNanoOfDay())
                    .putInt((int) time.getLong(JulianFields.JULIAN_DAY))
                    .array());
        }
    }

    /** Compresses as a stream, like parquet-java's own codec, which needs Hadoop. */
    private static final class Zstd implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            ByteArrayOutputStream compressed = new ByteArrayOutputStream();
            try (OutputStream stream =
                    new ZstdOutputStreamNoFinalizer(compressed, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL)) {
                page.writeAllTo(stream);
            }
            return BytesInput.from(compressed);
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public BytesInputCompressor getCompressor(CompressionCodecName codec) {
            return this;
        }

        @Override
        public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
            throw new UnsupportedOperationException("Cannot read: this codec only writes");
        }

        @Override
        public void release() {}
    }

    private record StreamFile(CountingOutputStream stream) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return new DelegatingPositionOutputStream(stream) {
                @Override
                public long getPos() {
                    return stream.getByteCount();
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return create(blockSizeHint);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
