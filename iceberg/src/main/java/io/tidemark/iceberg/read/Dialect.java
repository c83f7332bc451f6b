package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * How a client's library spells a plan, and what it gets wrong. A caller is spared a guard only if it is known not to need
 * it, so a request that has lost its headers gets them all.
 */
public enum Dialect {
    /** Gets the guards of every library, in the protocol's own spelling. */
    UNKNOWN,
    /** It said that it reads any valid table rightly. */
    PLAIN,
    /** PyIceberg said that, perhaps for another reader around it. It plans by itself, from manifests that guard it. */
    PLAIN_PYICEBERG,
    /** Skips row groups by rules of its own, and one of its readers knows no name mapping. */
    JAVA,
    /** A release with all the faults that any has had. Each wants dates and times as numbers, against the protocol. */
    PYICEBERG,
    /** Has no incremental scans, and takes empty text in a partition for null. */
    PYICEBERG_0_11,
    /** No longer takes zero, false and empty text in a path for null. */
    PYICEBERG_0_12;

    private static final Set<TypeID> UNSAFE_TO_SKIP_BY = Set.of(TypeID.UUID, TypeID.FLOAT, TypeID.DOUBLE);

    public boolean isPython() {
        return this == PYICEBERG || this == PYICEBERG_0_11 || this == PYICEBERG_0_12;
    }

    /** Such a client must let the server plan even if it has manifests, since some of its faults depend on the query. */
    public boolean mayBePython() {
        return isPython() || this == UNKNOWN;
    }

    /** Arrow keeps the nanoseconds of INT96 times until it has filtered by them. */
    boolean mayReadWithArrow() {
        return mayBePython() || this == PLAIN_PYICEBERG;
    }

    /** Trino names only its library, and always scans by manifests. */
    boolean mayBeTrino() {
        return mayBeJava() || this == PLAIN;
    }

    /** It said so, or its release may be one that knows no plans. */
    boolean mayScanByManifestsInPython() {
        return this == PLAIN_PYICEBERG || this == PYICEBERG;
    }

    public boolean mayBeJava() {
        return this == JAVA || this == UNKNOWN;
    }

    /** Whether it may read null for this value of a column that only a file's partition holds. */
    boolean takesForNull(@Nullable Object value) {
        return mayBePython()
                && this != PYICEBERG_0_12
                && switch (value) {
                    case CharSequence text -> text.isEmpty();
                    case ByteBuffer bytes -> !bytes.hasRemaining();
                    case Boolean truth -> !truth;
                    case Number number -> number.doubleValue() == 0;
                    case null, default -> false;
                };
    }

    /** The request as the server can plan it. */
    JsonNode understand(JsonNode request, ClientSchemas schemas) {
        if (!(request instanceof ObjectNode sent) || !sent.hasNonNull("filter")) {
            return request;
        }
        ObjectNode understood = sent.deepCopy();
        new Terms(request.path("use-snapshot-schema").asBoolean() ? schemas.stored() : schemas.today())
                .simplifyIn(understood.get("filter"));
        if (mayBeJava()) {
            PlanRequest.onColumnsIn(understood.get("filter"))
                    .filter(predicate ->
                            schemas.meansOnlyFloats(predicate.get("term").asText()))
                    .forEach(Dialect::spellFloatsExactly);
        }
        return understood.set("filter", new InfiniteLiterals(schemas).replacedIn(understood.get("filter")));
    }

    /** Java sends a float's shortest text and reads it as a double, which may lie beyond the floats or round to another. */
    private static void spellFloatsExactly(JsonNode predicate) {
        List<JsonNode> exact =
                PlanRequest.literalsOf(predicate).map(Dialect::exactFloat).toList();
        if (predicate.has("values")) {
            ((ObjectNode) predicate).putArray("values").addAll(exact);
        } else if (predicate.has("value")) {
            ((ObjectNode) predicate).set("value", exact.getFirst());
        }
    }

    private static JsonNode exactFloat(JsonNode literal) {
        if (!literal.isDouble()) {
            return literal;
        }
        float meant = Float.parseFloat(literal.asText());
        return Double.parseDouble(Float.toString(meant)) == literal.doubleValue() ? DoubleNode.valueOf(meant) : literal;
    }

    /** Whether the client may skip a file, or a test of its rows, by the partition that a plan gives it. */
    boolean filtersByPartitions() {
        return !isPython();
    }

    /** Why the client would get wrong rows or no plan if this request's plan named the file. */
    Optional<String> objectionTo(ParquetSource file, Schema schema, PlanRequest request) {
        // IcebergGenerics does not name itself. It minds letter case by default, and Spark and Flink do not.
        if (mayBeJava() && file.binding().displaced() && request.caseSensitive()) {
            return Optional.of("Cannot hand " + file.location()
                    + " to Iceberg's generic reader: it has no field ids, so its columns would be taken by"
                    + " position. Read the table with Spark, Flink or PyIceberg, or read an export of it.");
        }
        return file.binding().constants().entrySet().stream()
                .flatMap(path -> objectionTo(schema.column(path.getKey()), path.getValue(), file, request).stream())
                .findFirst();
    }

    private Optional<String> objectionTo(Column column, String text, ParquetSource file, PlanRequest request) {
        Object value = IcebergSchemas.toInternal(Values.parse(column.type(), text));
        String where = ", which is only in the path of " + file.location();
        if (mayBeJava() && column.type() == Type.Primitive.UUID && request.hasRangeOn(column)) {
            return Optional.of("Cannot plan a range of " + column.name() + where
                    + ": Iceberg Java would compare it as a signed number. Use = or IN.");
        }
        if (mayBeJava() && value instanceof Number number && !Double.isFinite(number.doubleValue())) {
            return Optional.of("Cannot plan " + column.name() + "=" + text + where
                    + ": Iceberg Java cannot parse that. Set the catalog option warehouse to manifests.");
        }
        NestedField field = IcebergSchemas.toIceberg(new Schema(List.of(column), List.of()), Map.of())
                .findField(column.id());
        return misreadsIfOnlyInPath(field, value, request)
                ? Optional.of(misreadPath(field, value, text, file.location()))
                : Optional.empty();
    }

    /**
     * The filter that the client is to apply. Java skips row groups by comparing UUIDs as signed numbers and telling -0
     * from 0. It skips nothing for a column inside a transform.
     */
    JsonNode residual(ClientSchemas schemas, JsonNode filter) {
        JsonNode meant = mayBeJava() ? new FloatComparisons(schemas).mendedIn(filter) : filter;
        return this == JAVA ? PlanRequest.wrapping(meant, name -> unsafeToSkipBy(schemas, name)) : meant;
    }

    /** Arrow takes a row group with the bounds -0 and 0 for one of only -0, and tells the two apart in a list. */
    boolean skipsZerosFor(ClientSchemas schemas, JsonNode filter) {
        return mayBePython()
                && PlanRequest.onColumnsIn(filter)
                        .filter(predicate -> predicate.has("values"))
                        .filter(list -> PlanRequest.literalsOf(list).anyMatch(literal -> literal.asDouble(1) == 0))
                        .flatMap(list -> schemas.meaningsOf(list.path("term").asText()))
                        .anyMatch(field -> SourceFilter.isFloating(field.type()));
    }

    /** Arrow takes all values of a row group to lie within its bounds, and so no NaN to meet a negated one. */
    boolean skipsNaNFor(ClientSchemas schemas, JsonNode filter) {
        return mayBePython()
                && filter.findValues("child").stream()
                        .flatMap(PlanRequest::onColumnsIn)
                        .filter(PlanRequest::isBound)
                        .flatMap(bound -> schemas.meaningsOf(bound.path("term").asText()))
                        .anyMatch(field -> SourceFilter.isFloating(field.type()));
    }

    private static boolean unsafeToSkipBy(ClientSchemas schemas, String name) {
        return schemas.meaningsOf(name).allMatch(field -> field.type().isPrimitiveType())
                && schemas.meaningsOf(name)
                        .anyMatch(
                                field -> UNSAFE_TO_SKIP_BY.contains(field.type().typeId()));
    }

    /** Whether the client would get wrong rows from a file that has this value in its partition and lacks the column. */
    boolean misreadsIfOnlyInPath(NestedField column, Object value, PlanRequest request) {
        return mayBePython()
                && (request.selects(column.name()) ? losesInAPlan(column, value) : request.filtersOn(column.name()));
    }

    String misreadPath(NestedField column, Object value, String text, String location) {
        return "Cannot plan for "
                + (isPython() ? "PyIceberg: it" : "a client that sends no X-Client-Version: PyIceberg")
                + " would misread " + column.name() + "=" + text + ", which is only in the path of " + location + ". "
                + (losesInAPlan(column, value)
                        ? "Leave that column out, or "
                                + (isPython()
                                        ? "read it by a lookup or a scan of Tidemark's own."
                                        : "set the catalog option warehouse to plain for a client that reads it rightly.")
                        : "Add " + column.name() + " to selected_fields, since the filter uses it.");
    }

    /** PyIceberg leaves as text whatever a plan spells as text. */
    private boolean losesInAPlan(NestedField column, Object value) {
        return takesForNull(value)
                || switch (column.type().typeId()) {
                    case STRING, BOOLEAN, INTEGER, LONG -> false;
                    case FLOAT, DOUBLE -> !(value instanceof Number number && Double.isFinite(number.doubleValue()));
                    case DATE, TIME, TIMESTAMP, TIMESTAMP_NANO -> !isPython() || !(value instanceof Number);
                    default -> true;
                };
    }

    JsonNode toJson(org.apache.iceberg.ContentFile<?> file, PartitionSpec spec) {
        JsonNode json = PlannedPartition.fileWithIt(file, spec);
        for (int i = 0; isPython() && i < spec.fields().size(); i++) {
            ArrayNode values = (ArrayNode) json.get("partition");
            if (values.get(i).isNull()) {
                // It refuses null. Only 0.11 takes empty text for that, so other releases get no partition.
                values.set(i, "");
            } else if (file.partition().get(i, Object.class) instanceof Number number
                    && (number instanceof Integer || number instanceof Long)) {
                values.set(i, number.longValue());
            }
        }
        if (isPython() && file.content() == FileContent.DATA && !json.has("null-value-counts")) {
            // Polars fails on a filter if they are absent.
            ObjectNode counts = ((ObjectNode) json).putObject("null-value-counts");
            counts.putArray("keys");
            counts.putArray("values");
        }
        return json;
    }
}
