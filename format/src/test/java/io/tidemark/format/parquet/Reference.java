package io.tidemark.format.parquet;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** A file's rows as parquet-java reads them, turned into table values with none of Tidemark's code. */
final class Reference {
    private Reference() {}

    static List<Object[]> read(Path file) throws IOException {
        ParquetReadOptions options =
                ParquetReadOptions.builder().usePageChecksumVerification().build();
        try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(file), options)) {
            MessageType schema = reader.getFileMetaData().getSchema();
            List<Object[]> rows = new ArrayList<>();
            for (PageReadStore pages; (pages = reader.readNextRowGroup()) != null; ) {
                RecordReader<Group> records = new ColumnIOFactory()
                        .getColumnIO(schema)
                        .getRecordReader(pages, new GroupRecordConverter(schema));
                for (long i = 0; i < pages.getRowCount(); i++) {
                    rows.add(struct(records.read()).values().toArray());
                }
            }
            return rows;
        }
    }

    private static Map<Object, Object> struct(Group group) {
        Map<Object, Object> values = new LinkedHashMap<>();
        for (int i = 0; i < group.getType().getFieldCount(); i++) {
            values.put(group.getType().getFieldName(i), field(group, i));
        }
        return values;
    }

    private static Object field(Group group, int field) {
        List<Object> values = IntStream.range(0, group.getFieldRepetitionCount(field))
                .mapToObj(i -> value(group, field, i))
                .toList();
        return group.getType().getType(field).isRepetition(Type.Repetition.REPEATED)
                ? values
                : values.isEmpty() ? null : values.get(0);
    }

    private static Object value(Group parent, int field, int index) {
        Type type = parent.getType().getType(field);
        if (type.isPrimitive()) {
            return flat(parent, field, index, type.asPrimitiveType());
        }
        Group group = parent.getGroup(field, index);
        LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
        if (!(annotation instanceof ListLogicalTypeAnnotation || annotation instanceof MapLogicalTypeAnnotation)) {
            return struct(group);
        }
        List<Group> entries = IntStream.range(0, group.getFieldRepetitionCount(0))
                .mapToObj(i -> group.getGroup(0, i))
                .toList();
        if (annotation instanceof ListLogicalTypeAnnotation) {
            return entries.stream().map(entry -> field(entry, 0)).toList();
        }
        Map<Object, Object> map = new LinkedHashMap<>();
        entries.forEach(entry -> map.put(field(entry, 0), field(entry, 1)));
        return map;
    }

    private static Object flat(Group group, int field, int index, PrimitiveType type) {
        LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
        return switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> group.getBoolean(field, index);
            case FLOAT -> group.getFloat(field, index);
            case DOUBLE -> group.getDouble(field, index);
            case INT32 -> int32(group.getInteger(field, index), annotation);
            case INT64 -> int64(group.getLong(field, index), annotation);
            case INT96 -> {
                ByteBuffer time =
                        ByteBuffer.wrap(group.getInt96(field, index).getBytes()).order(ByteOrder.LITTLE_ENDIAN);
                long micros = time.getLong() / 1000 + (time.getInt() - 2_440_588L) * 86_400_000_000L;
                yield Instant.EPOCH.plus(micros, java.time.temporal.ChronoUnit.MICROS);
            }
            default -> bytes(group.getBinary(field, index).getBytes(), annotation);
        };
    }

    private static Object int32(int value, LogicalTypeAnnotation annotation) {
        if (annotation instanceof DecimalLogicalTypeAnnotation decimal) {
            return BigDecimal.valueOf(value, decimal.getScale());
        }
        if (LogicalTypeAnnotation.intType(32, false).equals(annotation)) {
            return Integer.toUnsignedLong(value);
        }
        return annotation instanceof DateLogicalTypeAnnotation ? LocalDate.ofEpochDay(value) : (Object) value;
    }

    private static Object int64(long value, LogicalTypeAnnotation annotation) {
        if (annotation instanceof DecimalLogicalTypeAnnotation decimal) {
            return BigDecimal.valueOf(value, decimal.getScale());
        }
        if (annotation instanceof TimestampLogicalTypeAnnotation time) {
            Instant instant = Instant.EPOCH.plus(
                    value, java.time.temporal.ChronoUnit.valueOf(time.getUnit().name()));
            return time.isAdjustedToUTC() ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
        }
        return LogicalTypeAnnotation.intType(64, false).equals(annotation)
                ? new BigDecimal(Long.toUnsignedString(value))
                : (Object) value;
    }

    private static Object bytes(byte[] bytes, LogicalTypeAnnotation annotation) {
        if (annotation instanceof DecimalLogicalTypeAnnotation decimal) {
            return new BigDecimal(new BigInteger(bytes), decimal.getScale());
        }
        if (annotation instanceof UUIDLogicalTypeAnnotation) {
            return new UUID(
                    ByteBuffer.wrap(bytes).getLong(0), ByteBuffer.wrap(bytes).getLong(8));
        }
        if (annotation instanceof Float16LogicalTypeAnnotation) {
            return Float.valueOf(
                    org.apache.parquet.schema.Types.required(PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                            .length(2)
                            .as(annotation)
                            .named("half")
                            .stringifier()
                            .stringify(org.apache.parquet.io.api.Binary.fromConstantByteArray(bytes)));
        }
        return annotation instanceof StringLogicalTypeAnnotation ? new String(bytes, StandardCharsets.UTF_8) : bytes;
    }
}
