package io.tidemark.format.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.schema.Column;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** GeoParquet marks its bytes as geometries only in a note of the footer. This carries it over to a rewritten file. */
public final class GeoNotes {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The other entries, such as bounds, are true only of one file's rows. */
    private static final List<String> TRUE_OF_ANY_ROWS = List.of("encoding", "crs", "edges", "epoch");

    private final List<Column> columns;
    private final Set<JsonNode> descriptions = new HashSet<>();
    private String version = "";

    /** @param columns those of the new file */
    public GeoNotes(List<Column> columns) {
        this.columns = columns;
    }

    public synchronized void add(ParquetReader input) {
        if (input.geoNote() == null) {
            return;
        }
        JsonNode note;
        try {
            note = JSON.readTree(input.geoNote());
        } catch (JsonProcessingException notGeoParquet) {
            return;
        }
        ObjectNode kept = JSON.createObjectNode();
        ObjectNode geometries = kept.putObject("columns");
        for (Column column : columns) {
            if (note.path("columns").path(column.name()) instanceof ObjectNode geometry) {
                geometries.set(column.name(), geometry.retain(TRUE_OF_ANY_ROWS));
                geometry.putArray("geometry_types");
            }
        }
        String primary = note.path("primary_column").asText();
        if (geometries.has(primary)) {
            descriptions.add(kept.put("primary_column", primary));
            String own = note.path("version").asText();
            version = own.compareTo(version) > 0 ? own : version;
        }
    }

    /** For the new file's footer. It is empty if the inputs disagree, as on their coordinate system. */
    public synchronized Map<String, String> common() {
        if (descriptions.size() != 1) {
            return Map.of();
        }
        ObjectNode note = descriptions.iterator().next().deepCopy();
        return Map.of(Footer.GEO_NOTE, note.put("version", version).toString());
    }
}
