package io.tidemark.iceberg.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a new table made of existing files.
 *
 * @param sources an Iceberg table's metadata file or folder, or else any Parquet files and folders of them
 * @param iceberg null to go by whether the sources have a metadata file
 * @param properties as when a client creates a table
 * @param requestId of the table's first commit
 * @param upsert keeps only the last row of each key
 */
public record ImportRequest(
        String table,
        List<String> sources,
        @Nullable Boolean iceberg,
        Map<String, String> properties,
        @Nullable String requestId,
        boolean upsert) {
    public ImportRequest {
        if (sources.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid 'source': it names no place");
        }
        if (Boolean.TRUE.equals(iceberg) && sources.size() > 1) {
            throw ErrorCode.INVALID.error(
                    "Cannot import an Iceberg table with other places. Give it alone, for a new table.");
        }
    }

    public String source() {
        return sources.getFirst();
    }

    boolean ofIceberg() {
        return Boolean.TRUE.equals(iceberg);
    }

    /** With its format known. */
    ImportRequest having(List<String> files) {
        return iceberg != null
                ? this
                : new ImportRequest(
                        table,
                        sources,
                        files.stream().anyMatch(file -> file.contains(".metadata.json")),
                        properties,
                        requestId,
                        upsert);
    }

    /** From {@code {"table", "source", "format"?: "iceberg"|"parquet", "properties"?, "request_id"?, "upsert"?}}. */
    public static ImportRequest of(JsonNode json) {
        return Json.read(
                "import",
                () -> new ImportRequest(
                        JsonUtil.getString("table", json),
                        json.path("source").isArray()
                                ? JsonUtil.getStringList("source", json)
                                : List.of(JsonUtil.getString("source", json)),
                        json.hasNonNull("format") ? isIceberg(JsonUtil.getString("format", json)) : null,
                        json.hasNonNull("properties") ? JsonUtil.getStringMap("properties", json) : Map.of(),
                        JsonUtil.getStringOrNull("request_id", json),
                        json.hasNonNull("upsert") && JsonUtil.getBool("upsert", json)));
    }

    /** From the protocol's request to register a table. */
    public static ImportRequest ofRegistration(String table, JsonNode json) {
        return Json.read(
                "registration",
                () -> new ImportRequest(
                        table,
                        List.of(IcebergPaths.toUri(JsonUtil.getString("metadata-location", json))),
                        true,
                        Map.of(),
                        null,
                        false));
    }

    private static boolean isIceberg(String format) {
        if (!List.of("iceberg", "parquet").contains(format)) {
            throw ErrorCode.INVALID.error("Invalid format '" + format + "': use iceberg or parquet");
        }
        return format.equals("iceberg");
    }
}
