package io.tidemark.iceberg.metadata;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Converts schemas both ways, keeping field ids. */
public final class IcebergSchemas {
    /** Starts the name of the table property that holds a field's comment. The field's id follows. */
    public static final String COMMENT_PREFIX = "tidemark.comment.";

    private IcebergSchemas() {}

    /** Columns are only ever added, so their count names a version of the schema. */
    public static org.apache.iceberg.Schema toIceberg(Schema schema, Map<String, String> properties) {
        // Iceberg allows no floating-point identifier fields.
        boolean identifies = schema.keyColumns().stream().noneMatch(IcebergSchemas::floating);
        try {
            return new org.apache.iceberg.Schema(
                    schema.columns().size(),
                    fields(schema.columns(), properties),
                    identifies ? Set.copyOf(schema.key()) : Set.of());
        } catch (ValidationException e) {
            throw ErrorCode.INVALID.error(
                    "Iceberg cannot describe these columns, since it names a nested field by its path with dots. "
                            + e.getMessage(),
                    e);
        }
    }

    /** Refuses the types and defaults that a table cannot hold. */
    public static List<Column> columnsOf(org.apache.iceberg.Schema schema) {
        return columns(schema.columns());
    }

    /** The fields' comments, as table properties. */
    public static Map<String, String> commentsOf(org.apache.iceberg.Schema schema) {
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.doc() != null)
                .collect(Collectors.toMap(field -> COMMENT_PREFIX + field.fieldId(), NestedField::doc));
    }

    public static List<String> identifierNames(org.apache.iceberg.Schema schema) {
        return schema.identifierFieldIds().stream()
                .sorted()
                .map(schema::findColumnName)
                .toList();
    }

    public static boolean floating(Column column) {
        return column.type() == Type.Primitive.FLOAT || column.type() == Type.Primitive.DOUBLE;
    }

    /** From Iceberg's internal form of a flat value to ours. */
    public static Object fromInternal(Type type, Object value) {
        return switch (value) {
            case Integer days when type == Type.Primitive.DATE -> LocalDate.ofEpochDay(days);
            case Long micros when type == Type.Primitive.TIMESTAMP -> Micros.toDateTime(micros);
            case Long micros when type == Type.Primitive.TIMESTAMPTZ -> Micros.toInstant(micros);
            case CharSequence text -> text.toString();
            case ByteBuffer bytes -> org.apache.iceberg.util.ByteBuffers.toByteArray(bytes);
            default -> value;
        };
    }

    public static Object toInternal(Object value) {
        return switch (value) {
            case LocalDate date -> Math.toIntExact(date.toEpochDay());
            case LocalDateTime time -> Micros.of(time);
            case Instant time -> Micros.of(time);
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            default -> value;
        };
    }

    private static List<NestedField> fields(List<Column> columns, Map<String, String> properties) {
        return columns.stream()
                .map(column -> NestedField.builder()
                        .withId(column.id())
                        .withName(column.name())
                        .isOptional(!column.required())
                        .ofType(toIceberg(column.type(), properties))
                        .withDoc(properties.get(COMMENT_PREFIX + column.id()))
                        .build())
                .toList();
    }

    private static org.apache.iceberg.types.Type toIceberg(Type type, Map<String, String> properties) {
        return switch (type) {
            case Type.Primitive primitive ->
                Types.fromPrimitiveString(primitive.name().toLowerCase(Locale.ROOT));
            case Type.Decimal(int precision, int scale) -> Types.DecimalType.of(precision, scale);
            case Type.ListOf(Column element) ->
                element.required()
                        ? Types.ListType.ofRequired(element.id(), toIceberg(element.type(), properties))
                        : Types.ListType.ofOptional(element.id(), toIceberg(element.type(), properties));
            case Type.MapOf(Column key, Column value) ->
                value.required()
                        ? Types.MapType.ofRequired(
                                key.id(),
                                value.id(),
                                toIceberg(key.type(), properties),
                                toIceberg(value.type(), properties))
                        : Types.MapType.ofOptional(
                                key.id(),
                                value.id(),
                                toIceberg(key.type(), properties),
                                toIceberg(value.type(), properties));
            case Type.Struct(List<Column> fields) -> Types.StructType.of(fields(fields, properties));
        };
    }

    private static List<Column> columns(List<NestedField> fields) {
        return fields.stream().map(IcebergSchemas::column).toList();
    }

    private static Column column(NestedField field) {
        if (field.initialDefaultLiteral() != null || field.writeDefaultLiteral() != null) {
            throw ErrorCode.INVALID.error(
                    "Cannot take column '" + field.name() + "': default values are not supported");
        }
        return new Column(field.fieldId(), field.name(), typeOf(field), field.isRequired());
    }

    private static Type typeOf(NestedField field) {
        return switch (field.type()) {
            case Types.DecimalType decimal -> new Type.Decimal(decimal.precision(), decimal.scale());
            case Types.ListType list -> new Type.ListOf(column(list.fields().getFirst()));
            case Types.MapType map ->
                new Type.MapOf(
                        column(map.fields().getFirst()), column(map.fields().getLast()));
            case Types.StructType struct -> new Type.Struct(columns(struct.fields()));
            default ->
                Arrays.stream(Type.Primitive.values())
                        .filter(primitive -> toIceberg(primitive, Map.of()).equals(field.type()))
                        .findFirst()
                        .orElseThrow(() -> ErrorCode.INVALID.error("Cannot take column '" + field.name()
                                + "': the type " + field.type() + " is not supported"));
        };
    }
}
