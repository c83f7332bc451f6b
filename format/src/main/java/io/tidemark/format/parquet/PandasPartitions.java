package io.tidemark.format.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/** fastparquet notes in each file by which columns it has divided the rows into folders. */
final class PandasPartitions {
    private static final ObjectMapper JSON = new ObjectMapper();

    private PandasPartitions() {}

    static List<String> of(FileMetaData metadata) {
        for (KeyValue note :
                metadata.isSetKey_value_metadata() ? metadata.getKey_value_metadata() : List.<KeyValue>of()) {
            if (note.getKey().equals("pandas")
                    && note.isSetValue()
                    && note.getValue().contains("partition_columns")) {
                try {
                    return JSON.readTree(note.getValue())
                            .path("partition_columns")
                            .valueStream()
                            .map(column -> column.path("name").asText())
                            .toList();
                } catch (JsonProcessingException notFromPandas) {
                    return List.of();
                }
            }
        }
        return List.of();
    }
}
