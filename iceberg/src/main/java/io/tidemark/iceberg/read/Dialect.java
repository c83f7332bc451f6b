package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.DataFile;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;

/** How a client takes the values that a file keeps in its path. */
public enum Dialect {
    STANDARD,

    /** Wants dates and times as numbers, against the protocol, and reads zero, false and empty text as null. */
    PYICEBERG_0_11;

    /** Throws if the client would get wrong values from the files. */
    void checkReadable(Schema schema, Stream<DataFile> files, JsonNode request) {
        if (this == STANDARD) {
            return;
        }
        String used = (request.path("select") + " " + request.path("filter")).toLowerCase(Locale.ROOT);
        files.forEach(file -> file.source().binding().constants().forEach((id, text) -> {
            Column column = schema.column(id);
            boolean read = !request.hasNonNull("select")
                    || used.contains("*")
                    || used.contains(Json.text(column.name()).toLowerCase(Locale.ROOT));
            if (read && falseInPython(IcebergSchemas.toInternal(Values.parse(column.type(), text)))) {
                throw ErrorCode.INVALID.error("Cannot plan for PyIceberg 0.11: it would read " + column.name() + "="
                        + text + ", which is only in the path of "
                        + file.source().location() + ", as null. Leave that column out, or use another client.");
            }
        }));
    }

    JsonNode toJson(org.apache.iceberg.ContentFile<?> file, PartitionSpec spec) {
        JsonNode json = Json.parse(ContentFileParser.toJson(file, spec));
        for (int i = 0; this == PYICEBERG_0_11 && i < spec.fields().size(); i++) {
            Object value = file.partition().get(i, Object.class);
            if (value instanceof Integer || value instanceof Long) {
                ((ArrayNode) json.get("partition")).set(i, ((Number) value).longValue());
            }
        }
        return json;
    }

    private static boolean falseInPython(Object value) {
        return switch (value) {
            case Number number -> number.doubleValue() == 0;
            case ByteBuffer bytes -> !bytes.hasRemaining();
            default -> value.equals("") || value.equals(false);
        };
    }
}
