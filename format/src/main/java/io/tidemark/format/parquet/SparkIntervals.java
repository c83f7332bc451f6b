package io.tidemark.format.parquet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.format.FileMetaData;

/** Spark stores intervals as plain numbers, and keeps their type in a note of its own. */
final class SparkIntervals {
    private SparkIntervals() {}

    /** By field, as {@link ArrowDurations} names them. */
    static Map<String, String> unitsOf(FileMetaData metadata) {
        Map<String, String> units = new TreeMap<>();
        collect(PandasNote.asJson(metadata, "org.apache.spark.sql.parquet.row.metadata", "\"interval "), "", units);
        return units;
    }

    private static void collect(JsonNode type, String path, Map<String, String> units) {
        if (type.isObject()) {
            for (JsonNode field : type.path("fields")) {
                collect(
                        field.path("type"),
                        path + "." + field.path("name").asText().toLowerCase(Locale.ROOT),
                        units);
            }
            collect(type.path("elementType"), path + ".element", units);
            collect(type.path("keyType"), path + ".element.key", units);
            collect(type.path("valueType"), path + ".element.value", units);
        } else if (type.asText().startsWith("interval ") && !path.isEmpty()) {
            units.put(
                    path.substring(1),
                    type.asText().matches("interval (year|month).*") ? "months" : TimesOfDay.MICROSECONDS);
        }
    }
}
