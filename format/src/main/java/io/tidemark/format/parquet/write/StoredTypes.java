package io.tidemark.format.parquet.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.UUIDType;

/** How a table's columns are declared in a file: as Iceberg's specification asks, with field ids. */
public final class StoredTypes {
    /** The id of a column that is written with none. */
    public static final int NO_FIELD_ID = -1;

    private static final int MAX_INT_DIGITS = 9;
    private static final int MAX_LONG_DIGITS = 18;

    private StoredTypes() {}

    public static List<SchemaElement> elements(List<Column> columns) {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(new SchemaElement("table").setNum_children(columns.size()));
        columns.forEach(column -> add(column, column.name(), elements));
        return elements;
    }

    private static void add(Column column, String name, List<SchemaElement> elements) {
        SchemaElement element = new SchemaElement(name)
                .setRepetition_type(column.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
        if (column.id() != NO_FIELD_ID) {
            element.setField_id(column.id());
        }
        elements.add(element);
        Type type = column.type();
        if (type instanceof Type.Struct struct) {
            if (struct.fields().isEmpty()) {
                throw ErrorCode.INVALID.error("Cannot write '" + column.name()
                        + "' as Parquet: it is a struct with no fields. Name only other columns.");
            }
            element.setNum_children(struct.fields().size());
            struct.fields().forEach(field -> add(field, field.name(), elements));
        } else if (type instanceof Type.ListOf list) {
            element.setNum_children(1)
                    .setConverted_type(ConvertedType.LIST)
                    .setLogicalType(LogicalType.LIST(new ListType()));
            elements.add(repeated("list", 1));
            add(list.element(), "element", elements);
        } else if (type instanceof Type.MapOf map) {
            element.setNum_children(1)
                    .setConverted_type(ConvertedType.MAP)
                    .setLogicalType(LogicalType.MAP(new MapType()));
            elements.add(repeated("key_value", 2));
            // The format requires it, whatever a followed table's schema says.
            int key = elements.size();
            add(map.key(), "key", elements);
            elements.get(key).setRepetition_type(FieldRepetitionType.REQUIRED);
            add(map.value(), "value", elements);
        } else {
            Physical physical = type instanceof Type.Decimal decimal
                    ? annotateDecimal(element, decimal)
                    : annotate(element, (Type.Primitive) type);
            element.setType(physical.thrift());
        }
    }

    /** For a timestamp's element. */
    public static void declareAsInt96(SchemaElement element) {
        element.setType(Physical.INT96.thrift());
        element.unsetConverted_type();
        element.unsetLogicalType();
    }

    private static SchemaElement repeated(String name, int children) {
        return new SchemaElement(name)
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(children);
    }

    private static Physical annotate(SchemaElement element, Type.Primitive type) {
        return switch (type) {
            case BOOLEAN -> Physical.BOOLEAN;
            case INT -> Physical.INT32;
            case LONG -> Physical.INT64;
            case FLOAT -> Physical.FLOAT;
            case DOUBLE -> Physical.DOUBLE;
            case BINARY -> Physical.BYTE_ARRAY;
            case STRING -> {
                element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
                yield Physical.BYTE_ARRAY;
            }
            case DATE -> {
                element.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalType.DATE(new DateType()));
                yield Physical.INT32;
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                TimestampType time = new TimestampType(
                        type == Type.Primitive.TIMESTAMPTZ,
                        org.apache.parquet.format.TimeUnit.MICROS(new MicroSeconds()));
                element.setConverted_type(ConvertedType.TIMESTAMP_MICROS).setLogicalType(LogicalType.TIMESTAMP(time));
                yield Physical.INT64;
            }
            case UUID -> {
                element.setType_length(2 * Long.BYTES).setLogicalType(LogicalType.UUID(new UUIDType()));
                yield Physical.FIXED_LEN_BYTE_ARRAY;
            }
        };
    }

    private static Physical annotateDecimal(SchemaElement element, Type.Decimal type) {
        element.setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(type.precision())
                .setScale(type.scale())
                .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
        if (type.precision() <= MAX_LONG_DIGITS) {
            return type.precision() <= MAX_INT_DIGITS ? Physical.INT32 : Physical.INT64;
        }
        element.setType_length(BigInteger.TEN.pow(type.precision()).bitLength() / Byte.SIZE + 1);
        return Physical.FIXED_LEN_BYTE_ARRAY;
    }
}
