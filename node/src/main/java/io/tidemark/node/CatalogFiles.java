package io.tidemark.node;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads the files that {@code --catalog NAME=FILE} names. */
final class CatalogFiles {
    private CatalogFiles() {}

    /** Each catalog's properties. A key may keep the prefix that it has in Spark's configuration. */
    static Map<String, Map<String, String>> read(Map<String, Path> files) {
        Map<String, Map<String, String>> catalogs = new TreeMap<>();
        files.forEach((name, file) -> catalogs.put(name, read(name, file)));
        return catalogs;
    }

    private static Map<String, String> read(String name, Path file) {
        if (!name.matches("[^.\\s]+")) {
            throw ErrorCode.INVALID.error("Invalid catalog name '" + name + "': it cannot have a dot or a space");
        }
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(Files.readString(file).replaceFirst("^\\uFEFF", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw ErrorCode.INVALID.error(
                    "Cannot read the properties of catalog '" + name + "' from " + file + " as UTF-8: " + e, e);
        }
        String prefix = "spark.sql.catalog." + name + ".";
        Map<String, String> values = new TreeMap<>();
        properties
                .stringPropertyNames()
                .forEach(key -> values.put(
                        key.startsWith(prefix) ? key.substring(prefix.length()) : key,
                        properties.getProperty(key).strip()));
        if (!values.containsKey("type") && !values.containsKey("catalog-impl")) {
            throw ErrorCode.INVALID.error(
                    "Invalid catalog file " + file + ": it needs a line such as type=rest, or catalog-impl");
        }
        return values;
    }
}
