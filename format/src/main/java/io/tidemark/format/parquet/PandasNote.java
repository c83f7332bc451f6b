package io.tidemark.format.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.format.parquet.footer.Footer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;

/** What a file notes about the data frame that it came from. */
final class PandasNote {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Map<String, String> UNCONVERTED =
            Map.of("timedelta64[s]", "seconds", "timedelta64[ms]", "milliseconds");

    private PandasNote() {}

    /** The columns by which fastparquet has divided the rows into folders. */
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

    /** The name of an index of evenly spaced numbers, which is in this note alone. */
    static Optional<String> rangeIndex(FileMetaData metadata) {
        return entries(metadata, "index_columns")
                .filter(index -> index.path("kind").asText().equals("range") && index.hasNonNull("name"))
                .filter(index -> metadata.getNum_rows() > 0)
                .map(index -> index.path("name").asText())
                .findFirst();
    }

    /** By column in lower case, what its periods count. */
    static Map<String, String> periods(FileMetaData metadata) {
        Map<String, String> units = new HashMap<>();
        entries(metadata, "columns").forEach(column -> {
            String type = column.path("numpy_type").asText();
            if (type.startsWith("period[")) {
                units.put(column.path("name").asText().toLowerCase(Locale.ROOT), type);
            }
        });
        return units;
    }

    private static Stream<JsonNode> entries(FileMetaData metadata, String list) {
        return asJson(metadata, "pandas", list).path(list).valueStream();
    }

    /** Missing unless the note has that word, which spares most files the parsing. */
    static JsonNode asJson(FileMetaData metadata, String note, String word) {
        try {
            return JSON.readTree(Footer.noteOf(metadata, note)
                    .filter(text -> text.contains(word))
                    .orElse(""));
        } catch (JsonProcessingException fromAnotherWriter) {
            return JSON.missingNode();
        }
    }
}
