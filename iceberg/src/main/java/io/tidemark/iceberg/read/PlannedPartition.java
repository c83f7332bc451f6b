package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.iceberg.metadata.Json;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Iceberg cannot write the partition of a file whose spec has a dropped, widened or retyped column, or only dropped fields. */
final class PlannedPartition {
    private static final int WIDEST_PRECISION = 38;

    private PlannedPartition() {}

    static JsonNode fileWithIt(ContentFile<?> file, PartitionSpec spec) {
        List<NestedField> fields = spec.partitionType().fields();
        boolean odd = file.partition().size() > 0
                && (spec.isUnpartitioned()
                        || IntStream.range(0, fields.size()).anyMatch(i -> isOdd(file.partition(), i, fields.get(i))));
        JsonNode json = Json.parse(ContentFileParser.toJson(file, odd ? standIn(spec, file.partition()) : spec));
        if (json.get("partition") instanceof ArrayNode values) {
            for (int i = 0; i < fields.size(); i++) {
                if (i == values.size()) {
                    values.addNull();
                } else if (isUnknown(fields.get(i))) {
                    // No client can parse another value of that type.
                    values.setNull(i);
                }
            }
        }
        return json;
    }

    /** It has the same values in the same places. */
    private static PartitionSpec standIn(PartitionSpec spec, StructLike partition) {
        List<NestedField> fields = new ArrayList<>();
        for (NestedField field : spec.partitionType().fields()) {
            Type type = isOdd(partition, fields.size(), field)
                    ? typeOf(partition.get(fields.size(), Object.class))
                    : field.type();
            fields.add(NestedField.optional(field.fieldId(), "p" + field.fieldId(), type));
        }
        PartitionSpec.Builder standIn =
                PartitionSpec.builderFor(new Schema(fields)).withSpecId(spec.specId());
        fields.forEach(field -> standIn.identity(field.name()));
        return standIn.build();
    }

    private static Type typeOf(@Nullable Object value) {
        return switch (value) {
            case Boolean _ -> Types.BooleanType.get();
            case Integer _ -> Types.IntegerType.get();
            case Long _ -> Types.LongType.get();
            case Float _ -> Types.FloatType.get();
            case Double _ -> Types.DoubleType.get();
            case BigDecimal decimal -> Types.DecimalType.of(WIDEST_PRECISION, decimal.scale());
            case ByteBuffer _ -> Types.BinaryType.get();
            case UUID _ -> Types.UUIDType.get();
            case null, default -> Types.StringType.get();
        };
    }

    private static boolean isOdd(StructLike partition, int place, NestedField field) {
        return isUnknown(field)
                || (place < partition.size() && isOfAnotherType(partition.get(place, Object.class), field));
    }

    /** A scan of an earlier snapshot gives values in the types of that time. */
    static boolean isOfAnotherType(@Nullable Object value, NestedField field) {
        if (value == null || isUnknown(field)) {
            return false;
        }
        return switch (field.type()) {
            case Types.DecimalType decimal ->
                !(value instanceof BigDecimal number && number.scale() == decimal.scale());
            case Types.FixedType fixed -> !(value instanceof ByteBuffer bytes && bytes.remaining() == fixed.length());
            case Type other -> !other.typeId().javaClass().isInstance(value);
        };
    }

    private static boolean isUnknown(NestedField field) {
        return field.type().typeId() == TypeID.UNKNOWN;
    }
}
