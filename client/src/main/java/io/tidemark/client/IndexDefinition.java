package io.tidemark.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Json;
import io.tidemark.format.run.Layout;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An index to build. On the table's key it is the record-key index.
 *
 * @param layout null for the default: hash on the record key, and sorted otherwise
 */
public record IndexDefinition(
        String name,
        List<String> columns,
        @Nullable Layout layout,
        @Nullable Long maxRowsPerSecond,
        List<String> include) {
    public IndexDefinition(
            String name, List<String> columns, @Nullable Layout layout, @Nullable Long maxRowsPerSecond) {
        this(name, columns, layout, maxRowsPerSecond, List.of());
    }

    public static IndexDefinition of(String name, String... columns) {
        return new IndexDefinition(name, List.of(columns), null, null);
    }

    public IndexDefinition layout(Layout chosen) {
        return new IndexDefinition(name, columns, chosen, maxRowsPerSecond, include);
    }

    public IndexDefinition maxRowsPerSecond(long limit) {
        return new IndexDefinition(name, columns, layout, limit, include);
    }

    /** Makes it a covering index: a lookup that needs only these, the indexed columns and the record key reads no data file. */
    public IndexDefinition including(String... names) {
        return new IndexDefinition(name, columns, layout, maxRowsPerSecond, List.of(names));
    }

    /** Adds the field {@code indexes} to the body of a request, unless there are none. */
    public static ObjectNode listIn(ObjectNode body, List<IndexDefinition> definitions) {
        definitions.forEach(definition -> body.withArrayProperty("indexes").add(definition.json()));
        return body;
    }

    ObjectNode json() {
        ObjectNode json = Json.object().put("name", name).putPOJO("columns", columns);
        if (!include.isEmpty()) {
            json.putPOJO("include", include);
        }
        if (layout != null) {
            json.put("layout", layout.name().toLowerCase(Locale.ROOT));
        }
        return maxRowsPerSecond == null ? json : json.put("max_rows_per_second", maxRowsPerSecond);
    }
}
