package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.Json;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to read any manifest or file of a source.
 *
 * @param everyColumn those of all its schemas, named by their ids. Old partitions and deletes may use dropped ones.
 * @param mapping for files with no field ids
 * @param dropped the ids of the columns that some spec uses and the table no longer has
 * @param defaulted the ids of the fields that have had a default for old rows
 * @param dated the ids of the timestamps that have been dates
 * @param inner the fields of structs, which equality deletes may name too
 * @param spelled see {@link IcebergHead#layout}
 * @param hash of all this, for the keys of caches
 */
record SourceLayout(
        org.apache.iceberg.Schema everyColumn,
        Map<Integer, PartitionSpec> specs,
        @Nullable MappedFields mapping,
        Set<Integer> dropped,
        Set<Integer> defaulted,
        Set<Integer> dated,
        JsonNode inner,
        boolean spelled,
        long hash) {
    /** Changes with all that gives a file other values, or another partition, while its manifest stays the same. */
    static String rules(TableMetadata metadata) {
        List<Integer> forgotten = partitionSources(metadata)
                .filter(id -> schemasOf(metadata).allMatch(schema -> schema.findField(id) == null))
                .toList();
        return rules(forgotten, metadata.properties().getOrDefault(TableProperties.DEFAULT_NAME_MAPPING, ""));
    }

    static String rules(List<Integer> forgotten, String nameMapping) {
        String rules = forgotten + nameMapping;
        return UUID.nameUUIDFromBytes(rules.getBytes(StandardCharsets.UTF_8)).toString();
    }

    static Stream<Integer> droppedPartitionSources(TableMetadata metadata) {
        return partitionSources(metadata).filter(id -> metadata.schema().findField(id) == null);
    }

    static Stream<Integer> defaultedFields(TableMetadata metadata) {
        return schemasOf(metadata)
                .flatMap(schema -> schema.idToName().keySet().stream()
                        .filter(id -> schema.findField(id).initialDefaultLiteral() != null))
                .distinct();
    }

    static Stream<Integer> partitionSources(TableMetadata metadata) {
        return metadata.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId)
                .distinct()
                .sorted();
    }

    /** Newest first. */
    private static Stream<org.apache.iceberg.Schema> schemasOf(TableMetadata metadata) {
        return Stream.concat(Stream.of(metadata.schema()), metadata.schemas().reversed().stream());
    }

    static SourceLayout of(TableMetadata metadata) {
        return parse(describe(metadata, true));
    }

    static String describe(TableMetadata metadata, boolean spelled) {
        Map<Integer, NestedField> latest = new TreeMap<>();
        Set<Integer> taken = new HashSet<>();
        schemasOf(metadata)
                .flatMap(schema -> schema.columns().stream())
                .forEach(field -> addUnlessTaken(field, latest, taken));
        // A nested field that was dropped is in none of those, and old files may be partitioned by it.
        partitionSources(metadata)
                .flatMap(id -> schemasOf(metadata).flatMap(schema -> Stream.ofNullable(schema.findField(id))))
                .forEach(field -> addUnlessTaken(field, latest, taken));
        ObjectNode layout = Json.object()
                .put("schema", SchemaParser.toJson(new org.apache.iceberg.Schema(List.copyOf(latest.values()))))
                .put("spelled", spelled)
                .put("mapping", metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING));
        droppedPartitionSources(metadata).forEach(layout.putArray("dropped")::add);
        defaultedFields(metadata).forEach(layout.putArray("defaulted")::add);
        schemasOf(metadata)
                .flatMap(schema -> SourceColumns.promotedDates(metadata, schema).stream())
                .distinct()
                .forEach(id -> layout.withArrayProperty("dated").add(id));
        ObjectNode inner = layout.putObject("inner");
        schemasOf(metadata)
                .flatMap(schema -> schema.columns().stream())
                .forEach(field -> describeInner(field, List.of(), inner));
        metadata.schema().columns().forEach(flattened -> inner.remove("#" + flattened.fieldId()));
        ArrayNode specs = layout.putArray("specs");
        metadata.specs().forEach(spec -> specs.add(PartitionSpecParser.toJson(spec)));
        return layout.toString();
    }

    /** A replacement may give the id of a struct's field to a column. */
    private static void addUnlessTaken(NestedField field, Map<Integer, NestedField> columns, Set<Integer> taken) {
        Set<Integer> ids = TypeUtil.indexById(org.apache.iceberg.types.Types.StructType.of(field))
                .keySet();
        if (ids.stream().noneMatch(taken::contains)) {
            taken.addAll(ids);
            columns.put(field.fieldId(), NestedField.optional(field.fieldId(), "#" + field.fieldId(), field.type()));
        }
    }

    /** The flat fields that lie in structs and in no list or map, with the ids that lead to them. */
    private static void describeInner(NestedField field, List<Integer> around, ObjectNode inner) {
        List<Integer> path =
                Stream.concat(around.stream(), Stream.of(field.fieldId())).toList();
        if (field.type().isStructType()) {
            field.type().asStructType().fields().forEach(child -> describeInner(child, path, inner));
        } else if (!around.isEmpty() && field.type().isPrimitiveType() && !inner.has("#" + field.fieldId())) {
            path.forEach(inner.putObject("#" + field.fieldId())
                    .put("type", field.type().toString())
                    .putArray("path")::add);
        }
    }

    static SourceLayout parse(String described) {
        JsonNode layout = Json.parse(described);
        return Json.read("partitioning or name mapping of the source", () -> {
            org.apache.iceberg.Schema schema =
                    SchemaParser.fromJson(layout.path("schema").asText());
            return new SourceLayout(
                    schema,
                    layout.path("specs")
                            .valueStream()
                            .map(spec -> PartitionSpecParser.fromJson(schema, spec.asText()))
                            .collect(Collectors.toMap(PartitionSpec::specId, Function.identity())),
                    layout.hasNonNull("mapping")
                            ? NameMappingParser.fromJson(layout.path("mapping").asText())
                                    .asMappedFields()
                            : null,
                    layout.path("dropped").valueStream().map(JsonNode::asInt).collect(Collectors.toSet()),
                    layout.path("defaulted").valueStream().map(JsonNode::asInt).collect(Collectors.toSet()),
                    layout.path("dated").valueStream().map(JsonNode::asInt).collect(Collectors.toSet()),
                    layout.path("inner"),
                    layout.path("spelled").asBoolean(),
                    KeyHash.of(described.getBytes(StandardCharsets.UTF_8)));
        });
    }

    Column flatColumn(int id) {
        JsonNode nested = inner.path("#" + id);
        NestedField field = nested.isMissingNode()
                ? everyColumn.asStruct().field(id)
                : NestedField.optional(
                        id,
                        "#" + id,
                        org.apache.iceberg.types.Types.fromPrimitiveString(
                                nested.path("type").asText()));
        List<Column.Step> path = nested.path("path")
                .valueStream()
                .map(step -> new Column.Step(step.asInt(), "#" + step, false))
                .toList();
        if (field == null
                || !field.type().isPrimitiveType()
                || defaulted.contains(id)
                || path.stream().map(Column.Step::id).anyMatch(defaulted::contains)) {
            throw ErrorCode.INVALID.error(
                    "Cannot apply equality deletes on field " + id
                            + ": it is not flat, lies in a list or a map, has a default value, or is in no schema of the source. Rewrite the data files that they apply to.");
        }
        Column flat = SourceColumns.of(new org.apache.iceberg.Schema(field))
                .readable()
                .getFirst();
        return new Column(id, flat.name(), flat.type(), false, path.isEmpty() ? null : path)
                .with(dated.contains(id) ? new Column.OlderFiles(null, true) : null);
    }
}
