package io.tidemark.engine.imports;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.Locations;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the {@code name=value} folders in a file's path say, as Hive and Spark write them. */
public record PathValues(Map<String, String> byName) {
    public static final String NULL = "__HIVE_DEFAULT_PARTITION__";

    public static PathValues below(String folder, String location) {
        String below = location.startsWith(folder) ? location.substring(folder.length()) : "";
        List<String> names = List.of((Locations.isFileUri(location) ? unescape(below) : below).split("/"));
        Map<String, String> values = new LinkedHashMap<>();
        for (String name : names.subList(0, names.size() - 1)) {
            int equals = name.indexOf('=');
            if (equals > 0) {
                values.put(unescape(name.substring(0, equals)), unescape(name.substring(equals + 1)));
            }
        }
        return new PathValues(values);
    }

    /** A column that the file itself holds comes from there. */
    public Binding bind(Schema schema, List<FileField> fields) {
        Map<Integer, String> constants = new TreeMap<>();
        byName.forEach((name, value) -> {
            if (!value.equals(NULL)
                    && fields.stream().noneMatch(field -> field.name().equalsIgnoreCase(name))) {
                schema.columns().stream()
                        .filter(column -> column.name().equalsIgnoreCase(name))
                        .forEach(column -> constants.put(column.id(), value));
            }
        });
        return new Binding(false, constants);
    }

    /** Hive leaves a plus as it is, and a percent sign that starts no escape. */
    private static String unescape(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
