package io.tidemark.format.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/** What fastparquet notes in each file about the data frame that it came from. */
final class PandasNote {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Map<String, String> UNCONVERTED =
            Map.of("timedelta64[s]", "seconds", "timedelta64[ms]", "milliseconds");

    private PandasNote() {}

    /** The columns by which it has divided the rows into folders. */
    static List<String> partitions(FileMetaData metadata) {
        return entries(metadata, "partition_columns")
                .map(column -> column.path("name").asText())
                .toList();
    }

    /** By column in lower case, the true unit of durations that it stores as they are, and yet calls microseconds. */
    static Map<String, String> coarseDurations(FileMetaData metadata) {
        Map<String, String> units = new HashMap<>();
        entries(metadata, "columns").forEach(column -> {
            String unit = UNCONVERTED.get(column.path("numpy_type").asText());
            if (unit != null) {
                units.put(column.path("name").asText().toLowerCase(Locale.ROOT), unit);
            }
        });
        return units;
    }

    private static Stream<JsonNode> entries(FileMetaData metadata, String list) {
        for (KeyValue note :
                metadata.isSetKey_value_metadata() ? metadata.getKey_value_metadata() : List.<KeyValue>of()) {
            if (note.getKey().equals("pandas")
                    && note.isSetValue()
                    && note.getValue().contains(list)) {
                try {
                    return JSON.readTree(note.getValue()).path(list).valueStream();
                } catch (JsonProcessingException notFromPandas) {
                    return Stream.empty();
                }
            }
        }
        return Stream.empty();
    }
}
