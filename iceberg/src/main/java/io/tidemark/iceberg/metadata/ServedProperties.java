package io.tidemark.iceberg.metadata;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.TableProperties;

/** The table properties that mean something to the catalog. Any others are only kept. */
public final class ServedProperties {
    /** At creation: the key's columns, for clients that cannot set identifier fields. */
    public static final String KEY = "tidemark.key";

    /** At creation: the column whose greatest value decides which of a key's rows is live. */
    public static final String LATEST_BY = "tidemark.latest-by";

    /** At creation: the partition fields with commas between them, for an import. Clients give a partition spec. */
    public static final String PARTITION_BY = "tidemark.partition-by";

    /** At creation: how long request ids are remembered, and deletes keep older rows out. */
    public static final String REQUEST_SECONDS = "tidemark.request-seconds";

    /** At creation: how long an instant stays readable. */
    public static final String RETAIN_SECONDS = "tidemark.retain-seconds";

    /** At creation: how long a dead row may stay in a file, even an imported one. */
    public static final String ERASE_SECONDS = "tidemark.erase-seconds";

    /** False makes an append fail when another commit came after the snapshot that it began from. */
    public static final String REBASE_APPENDS = "tidemark.rebase-appends";

    private static final Map<String, String> FIXED = Map.of(
            // Stops clients from deleting files that they think are expired or orphaned.
            TableProperties.GC_ENABLED, "false",
            // The server keeps no manifest of a client's, so merging them would be wasted.
            TableProperties.MANIFEST_MERGE_ENABLED, "false",
            TableProperties.DEFAULT_FILE_FORMAT, "parquet");

    private static final Set<String> PLACES =
            Set.of(TableProperties.WRITE_METADATA_LOCATION, TableProperties.WRITE_LOCATION_PROVIDER_IMPL);
    private static final int MAX_CHARACTERS = 16_384;

    private ServedProperties() {}

    public static Map<String, String> of(TableHeader header) {
        Map<String, String> properties = new HashMap<>(header.properties());
        properties.keySet().removeIf(name -> name.startsWith(IcebergSchemas.COMMENT_PREFIX));
        properties.keySet().removeAll(HeaderNote.NAMES);
        properties.putAll(fixed(header));
        return properties;
    }

    /** Returns those that are to be stored, and refuses any that the table would not honour. */
    public static Map<String, String> storable(TableHeader header, Map<String, String> requested) {
        Map<String, String> fixed = fixed(header);
        Map<String, String> stored = new TreeMap<>();
        requested.forEach((name, value) -> {
            if (fixed.containsKey(name) ? !fixed.get(name).equalsIgnoreCase(value) : !settable(name, value)) {
                throw ErrorCode.INVALID.error("Cannot set the table property " + name + " to '" + value + "'"
                        + (fixed.containsKey(name)
                                ? ": it is fixed at '" + fixed.get(name) + "'"
                                : ": it is not supported"));
            }
            // The mapping follows the schema, and clients send theirs along when they add a column.
            if (!fixed.containsKey(name) && !name.equals(TableProperties.DEFAULT_NAME_MAPPING)) {
                stored.put(name, value);
            }
        });
        // This is how Trino asks for no codec. If it were served that, it would remove it in its first append.
        stored.remove(TableProperties.PARQUET_COMPRESSION, "");
        return stored;
    }

    public static void checkRemovable(TableHeader header, String name) {
        if (fixed(header).containsKey(name) || name.equals(PathColumns.PROPERTY) || HeaderNote.NAMES.contains(name)) {
            throw ErrorCode.INVALID.error("Cannot remove the table property " + name + ": it is fixed");
        }
    }

    /** A table's id is 128 bits as hex. */
    public static String uuidOf(String tableId) {
        return tableId.replaceFirst("(.{8})(.{4})(.{4})(.{4})(.{12})", "$1-$2-$3-$4-$5");
    }

    private static boolean settable(String name, String value) {
        if (name.startsWith("tidemark.")) {
            return List.of(REBASE_APPENDS, TimeUnits.CONFIRMED).contains(name)
                    && List.of("true", "false").contains(value);
        }
        return !PLACES.contains(name)
                && !name.startsWith("encryption.")
                && !name.equals(TableProperties.FORMAT_VERSION)
                && (name.equals(TableProperties.DEFAULT_NAME_MAPPING)
                        || name.length() + value.length() <= MAX_CHARACTERS);
    }

    private static Map<String, String> fixed(TableHeader header) {
        Map<String, String> fixed = new HashMap<>(FIXED);
        fixed.put(RETAIN_SECONDS, String.valueOf(header.retention().instantSeconds()));
        // A staged creation stores nothing, and its commit brings back only what it was served.
        if (!header.retention().keepsImports()) {
            fixed.put(ERASE_SECONDS, String.valueOf(header.retention().eraseSeconds()));
        }
        if (header.retention().requestSeconds() != Retention.DEFAULT.requestSeconds()) {
            fixed.put(REQUEST_SECONDS, String.valueOf(header.retention().requestSeconds()));
        }
        if (header.schema().ranked()) {
            fixed.put(LATEST_BY, header.schema().rankColumn().name());
        }
        if (header.schema().keyed()) {
            fixed.put(
                    KEY,
                    KeyProperty.of(header.schema().keyColumns().stream()
                            .map(Column::name)
                            .toList()));
        }
        return fixed;
    }
}
