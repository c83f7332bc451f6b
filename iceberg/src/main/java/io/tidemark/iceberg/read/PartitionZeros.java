package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;

/** Iceberg Java tests a file's partition by an order in which -0.0 is less than 0, and skips the file if that fails. */
final class PartitionZeros {
    private PartitionZeros() {}

    /** A file's filter, in which each zero has the sign of the zero in its partition, so that the two are equal. */
    static JsonNode matchedIn(JsonNode filter, DataFile file, PartitionSpec spec) {
        JsonNode matched = filter;
        for (int i = 0; i < Math.min(file.partition().size(), spec.fields().size()); i++) {
            PartitionField field = spec.fields().get(i);
            if (field.transform().isIdentity()
                    && file.partition().get(i, Object.class) instanceof Number value
                    && (value instanceof Double || value instanceof Float)
                    && value.doubleValue() == 0) {
                matched = matched.deepCopy();
                for (JsonNode predicate : matched.findParents("term")) {
                    // Only Java's conditions on such a column have it inside a transform.
                    if (predicate
                            .path("term")
                            .path("term")
                            .asText()
                            .equalsIgnoreCase(spec.schema().findColumnName(field.sourceId()))) {
                        replaceZeros((ObjectNode) predicate, value.doubleValue());
                    }
                }
            }
        }
        return matched;
    }

    private static void replaceZeros(ObjectNode predicate, double zero) {
        if (isZero(predicate.path("value"))) {
            predicate.put("value", zero);
        }
        if (predicate.get("values") instanceof ArrayNode values) {
            for (int i = 0; i < values.size(); i++) {
                if (isZero(values.get(i))) {
                    values.set(i, zero);
                }
            }
        }
    }

    private static boolean isZero(JsonNode literal) {
        return literal.asDouble(1) == 0;
    }
}
