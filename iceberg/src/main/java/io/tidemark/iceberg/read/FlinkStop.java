package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.write.StoredTypes;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Something in a plan on which only Flink fails. Where the client can read our store, that is a file of no rows. Otherwise it
 * is a condition that every row meets, with a number that Java parses as infinity. Flink's current source sends tasks to its
 * readers as JSON, which turns that into text, and other clients keep the number.
 *
 * @param column one of floating-point numbers that the filter uses, or null for no stop
 */
record FlinkStop(@Nullable String column) {
    static final FlinkStop NONE = new FlinkStop(null);

    private static final String IN_TOKEN = "flink-stop";
    private static final BigDecimal INFINITE = new BigDecimal("1e999");

    /**
     * Its floating-point columns are INT96, for which only Flink has no reader. Its error shows the column's name. Empty if we
     * cannot write a column that every reader demands.
     */
    static Optional<DataFile> fileIn(MetadataFolder folder, ClientSchemas schemas) {
        Map<Integer, NestedField> fields = new TreeMap<>();
        schemas.theirs().stream()
                .flatMap(schema -> schema.columns().stream())
                .filter(field -> field.isRequired() || SourceFilter.isFloating(field.type()))
                .forEach(field -> fields.put(
                        field.fieldId(),
                        NestedField.of(
                                field.fieldId(), field.isOptional(), "column_" + field.fieldId(), field.type())));
        List<Column> columns;
        try {
            columns = IcebergSchemas.columnsOf(new org.apache.iceberg.Schema(List.copyOf(fields.values())));
        } catch (TidemarkException unwritable) {
            return Optional.empty();
        }
        Set<Integer> floating = columns.stream()
                .filter(column -> OddValues.isFloating(column.type()))
                .map(Column::id)
                .collect(Collectors.toSet());
        List<SchemaElement> elements = StoredTypes.elements(columns);
        elements.stream()
                .filter(element -> element.isSetField_id() && floating.contains(element.getField_id()))
                .forEach(element -> element.setType(org.apache.parquet.format.Type.INT96)
                        .setName(element.getName() + ": " + DroppedZeros.ADVICE));
        return Optional.of(folder.emptyFileOf("not-for-flink-" + MetadataFolder.digestOf(columns), elements));
    }

    static FlinkStop of(JsonNode token) {
        return new FlinkStop(token.path(IN_TOKEN).textValue());
    }

    /** The condition itself would not survive our own parser either. */
    void writeTo(ObjectNode token) {
        if (column != null) {
            token.put(IN_TOKEN, column);
        }
    }

    JsonNode addTo(JsonNode filter) {
        return column == null ? filter : join("and", filter, join("or", test("in"), test("not-in")));
    }

    /** The finite value keeps Java from folding the test of a float away, and the transform from skipping by it. */
    private JsonNode test(String type) {
        ObjectNode test = Json.object().put("type", type);
        test.putObject("term")
                .put("type", "transform")
                .put("transform", "identity")
                .put("term", column);
        test.putArray("values").add(INFINITE).add(1.0);
        return test;
    }

    private static JsonNode join(String type, JsonNode left, JsonNode right) {
        return Json.object().put("type", type).setAll(Map.of("left", left, "right", right));
    }
}
