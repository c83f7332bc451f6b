package io.tidemark.flink;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericArrayData;
import org.apache.flink.table.data.GenericMapData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.runtime.typeutils.MapDataSerializer;
import org.apache.flink.table.types.DataType;
import org.jspecify.annotations.Nullable;

/** Our types and values as Flink's. */
final class FlinkValues {
    private static final int MICROSECONDS = 6;

    private FlinkValues() {}

    static DataType typeOf(Type type) {
        if (type instanceof Type.Decimal decimal) {
            return DataTypes.DECIMAL(decimal.precision(), decimal.scale());
        }
        if (type instanceof Type.ListOf list) {
            return DataTypes.ARRAY(typeOf(list.element().type()));
        }
        if (type instanceof Type.MapOf map) {
            return DataTypes.MAP(typeOf(map.key().type()), typeOf(map.value().type()));
        }
        if (type instanceof Type.Struct struct) {
            return DataTypes.ROW(struct.fields().stream()
                    .map(field -> DataTypes.FIELD(field.name(), typeOf(field.type())))
                    .toList());
        }
        return switch ((Type.Primitive) type) {
            case STRING, UUID -> DataTypes.STRING();
            case LONG -> DataTypes.BIGINT();
            case INT -> DataTypes.INT();
            case DOUBLE -> DataTypes.DOUBLE();
            case FLOAT -> DataTypes.FLOAT();
            case BOOLEAN -> DataTypes.BOOLEAN();
            case DATE -> DataTypes.DATE();
            case TIMESTAMP -> DataTypes.TIMESTAMP(MICROSECONDS);
            case TIMESTAMPTZ -> DataTypes.TIMESTAMP_LTZ(MICROSECONDS);
            case BINARY -> DataTypes.BYTES();
        };
    }

    static RowData rowOf(List<Column> columns, @Nullable Object[] values) {
        GenericRowData row = new GenericRowData(values.length);
        for (int i = 0; i < values.length; i++) {
            row.setField(i, valueOf(columns.get(i).type(), values[i]));
        }
        return row;
    }

    static @Nullable Object valueOf(Type type, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        if (type instanceof Type.Decimal decimal) {
            return DecimalData.fromBigDecimal((BigDecimal) value, decimal.precision(), decimal.scale());
        }
        if (type instanceof Type.ListOf list) {
            return new GenericArrayData(((List<?>) value)
                    .stream()
                            .map(element -> valueOf(list.element().type(), element))
                            .toArray());
        }
        if (type instanceof Type.MapOf map) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            ((Map<?, ?>) value)
                    .forEach((key, entry) -> entries.put(
                            valueOf(map.key().type(), key), valueOf(map.value().type(), entry)));
            // Flink copies any other kind of map through a buffer that a task's threads share.
            return new MapDataSerializer(
                            typeOf(map.key().type()).getLogicalType(),
                            typeOf(map.value().type()).getLogicalType())
                    .toBinaryMap(new GenericMapData(entries));
        }
        if (type instanceof Type.Struct struct) {
            Map<?, ?> fields = (Map<?, ?>) value;
            return rowOf(
                    struct.fields(),
                    struct.fields().stream()
                            .map(field -> fields.get(field.name()))
                            .toArray());
        }
        return switch ((Type.Primitive) type) {
            // Flink would encode a String lazily, which is not safe in a row that two threads see.
            case STRING -> StringData.fromBytes(RawText.bytesOf(value));
            case UUID -> StringData.fromBytes(value.toString().getBytes(StandardCharsets.UTF_8));
            case DATE -> Math.toIntExact(((LocalDate) value).toEpochDay());
            case TIMESTAMP -> TimestampData.fromLocalDateTime((LocalDateTime) value);
            case TIMESTAMPTZ -> TimestampData.fromInstant((Instant) value);
            case LONG, INT, DOUBLE, FLOAT, BOOLEAN, BINARY -> value;
        };
    }
}
