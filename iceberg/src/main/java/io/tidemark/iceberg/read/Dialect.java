package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.timeline.state.DataFile;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type.TypeID;

/** What a client's library gets wrong, and how a plan gets round that or is refused. */
public enum Dialect {
    STANDARD,

    /** Skips row groups by rules of its own, and one of its readers knows no name mapping. */
    JAVA,

    /** Wants dates and times as numbers, against the protocol, and takes some values of paths for null. */
    PYICEBERG_0_11,

    /** Reads only manifests, and takes those values for null too. */
    EARLIER_PYICEBERG;

    private static final Set<TypeID> UNSAFE_TO_SKIP_BY = Set.of(TypeID.UUID, TypeID.FLOAT, TypeID.DOUBLE);

    /** Whether the client must let the server plan even if it has manifests, since only a plan can be refused. */
    public boolean needsPlans() {
        return this == PYICEBERG_0_11;
    }

    public boolean isPython() {
        return this == PYICEBERG_0_11 || this == EARLIER_PYICEBERG;
    }

    /** The request as the server can plan it. */
    JsonNode understand(JsonNode request, ClientSchemas schemas) {
        if (this == STANDARD || !(request instanceof ObjectNode sent) || !sent.hasNonNull("filter")) {
            return request;
        }
        return sent.deepCopy().set("filter", new InfiniteLiterals(schemas).replacedIn(sent.get("filter")));
    }

    /** Whether the client may skip a file, or a test of its rows, by the partition that a plan gives it. */
    boolean filtersByPartitions() {
        return this != PYICEBERG_0_11;
    }

    /** Throws if the client would get wrong rows from the files. */
    void checkReadable(Schema schema, Stream<DataFile> files, JsonNode json) {
        if (this == STANDARD) {
            return;
        }
        PlanRequest request = new PlanRequest(json);
        Set<Map<Integer, String>> checked = new HashSet<>();
        files.map(DataFile::source).forEach(file -> {
            // IcebergGenerics does not name itself. It minds letter case by default, and Spark and Flink do not.
            if (this == JAVA && file.binding().displaced() && request.caseSensitive()) {
                throw ErrorCode.INVALID.error("Cannot hand " + file.location()
                        + " to Iceberg's generic reader: it has no field ids, so its columns would be taken by"
                        + " position. Read the table with Spark, Flink or PyIceberg, or read an export of it.");
            }
            Map<Integer, String> constants = file.binding().constants();
            if (checked.add(constants)) {
                constants.forEach((id, text) -> {
                    if (this == JAVA) {
                        checkPathValueForJava(schema.column(id), file, request);
                    } else {
                        checkPathValueForPython(schema.column(id), text, file, request);
                    }
                });
            }
        });
    }

    /**
     * The filter that the client is to apply. Java skips row groups by comparing UUIDs as signed numbers and telling -0
     * from 0. It skips nothing for a column inside a transform.
     */
    JsonNode residual(ClientSchemas schemas, JsonNode request) {
        if (!request.hasNonNull("filter")) {
            return BooleanNode.TRUE;
        }
        return this != JAVA
                ? request.get("filter")
                : new PlanRequest(request).filterWrapping(name -> unsafeToSkipBy(schemas, name));
    }

    /** Arrow takes a row group with the bounds -0 and 0 for one of only -0, and tells the two apart in a list. */
    boolean skipsZerosFor(ClientSchemas schemas, JsonNode filter) {
        return this == PYICEBERG_0_11
                && filter.findParents("values").stream()
                        .filter(list -> PlanRequest.literalsOf(list).anyMatch(literal -> literal.asDouble(1) == 0))
                        .flatMap(list -> schemas.meaningsOf(list.path("term").asText()))
                        .anyMatch(field -> SourceFilter.isFloating(field.type()));
    }

    private static boolean unsafeToSkipBy(ClientSchemas schemas, String name) {
        return schemas.meaningsOf(name).allMatch(field -> field.type().isPrimitiveType())
                && schemas.meaningsOf(name)
                        .anyMatch(
                                field -> UNSAFE_TO_SKIP_BY.contains(field.type().typeId()));
    }

    private static void checkPathValueForJava(Column column, ParquetSource file, PlanRequest request) {
        if (column.type() == Type.Primitive.UUID && request.hasRangeOn(column)) {
            throw ErrorCode.INVALID.error("Cannot plan a range of " + column.name() + ", which is only in the path of "
                    + file.location() + ": Iceberg Java would compare it as a signed number. Use = or IN.");
        }
    }

    private static void checkPathValueForPython(Column column, String text, ParquetSource file, PlanRequest request) {
        Object value = IcebergSchemas.toInternal(Values.parse(column.type(), text));
        if (PYICEBERG_0_11.misreadsIfOnlyInPath(column.name(), value, request)) {
            throw misreadPath(column.name(), value, text, file.location());
        }
    }

    /** Whether the client would get wrong rows from a file that has this value in its partition and lacks the column. */
    boolean misreadsIfOnlyInPath(String column, Object value, PlanRequest request) {
        return this == PYICEBERG_0_11 && (request.selects(column) ? lostInPython(value) : request.filtersOn(column));
    }

    static RuntimeException misreadPath(String column, Object value, String text, String location) {
        return ErrorCode.INVALID.error("Cannot plan for PyIceberg 0.11: it would misread " + column + "=" + text
                + ", which is only in the path of " + location + ". "
                + (lostInPython(value)
                        ? "Leave that column out, or use another client."
                        : "Add " + column + " to selected_fields, since the filter uses it."));
    }

    JsonNode toJson(org.apache.iceberg.ContentFile<?> file, PartitionSpec spec) {
        JsonNode json = PlannedPartition.fileWithIt(file, spec);
        for (int i = 0; this == PYICEBERG_0_11 && i < spec.fields().size(); i++) {
            ArrayNode values = (ArrayNode) json.get("partition");
            if (values.get(i).isNull()) {
                // It refuses null, and takes empty text for that.
                values.set(i, "");
            } else if (file.partition().get(i, Object.class) instanceof Number number
                    && (number instanceof Integer || number instanceof Long)) {
                values.set(i, number.longValue());
            }
        }
        return json;
    }

    /** It takes zero, false and empty text for null, and leaves as text whatever a plan spells as text. */
    private static boolean lostInPython(Object value) {
        return switch (value) {
            case String text -> text.isEmpty();
            case Boolean truth -> !truth;
            case BigDecimal _ -> true;
            case Number number -> number.doubleValue() == 0 || !Double.isFinite(number.doubleValue());
            default -> true;
        };
    }
}
