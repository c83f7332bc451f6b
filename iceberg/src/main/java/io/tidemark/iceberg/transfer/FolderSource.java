package io.tidemark.iceberg.transfer;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Reads a folder of Parquet files. Folders named {@code column=value}, as Hive and Spark write them, give columns. */
final class FolderSource {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    private record Found(String location, List<ColumnDefinition> columns, Map<String, String> pathValues) {
        boolean holds(String name) {
            return columns.stream().anyMatch(column -> column.name().equalsIgnoreCase(name));
        }
    }

    private final NodeContext context;
    private final ImportPolicy policy;

    FolderSource(NodeContext context, ImportPolicy policy) {
        this.context = context;
        this.policy = policy;
    }

    ForeignTable read(String source) {
        String folder = policy.check(source).replaceFirst("/?$", "/");
        List<String> locations = policy.expand(context.store(), source);

        List<Found> files = context.scheduler()
                .map(
                        locations,
                        Importer.PARALLEL_READS,
                        location -> new Found(
                                location, context.parquet().columnsOf(location), pathValues(folder, location)));
        Schema schema = Schemas.create(columnsOf(files), List.of());
        return new ForeignTable(
                IcebergSchemas.toIceberg(schema, Map.of()),
                0,
                files.stream()
                        .map(file -> new ForeignTable.File(file.location, binding(schema, file), new RoaringBitmap()))
                        .toList());
    }

    /** Every column that any file has, and then those that are only in paths. */
    private static List<ColumnDefinition> columnsOf(List<Found> files) {
        Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
        files.forEach(file ->
                file.columns.forEach(column -> columns.putIfAbsent(column.name().toLowerCase(Locale.ROOT), column)));
        Map<String, Set<String>> values = new LinkedHashMap<>();
        files.forEach(file -> file.pathValues.forEach((name, value) ->
                values.computeIfAbsent(name, _ -> new HashSet<>()).add(value)));
        values.forEach((name, texts) ->
                columns.putIfAbsent(name.toLowerCase(Locale.ROOT), new ColumnDefinition(name, typeOf(texts), false)));
        return List.copyOf(columns.values());
    }

    /** A type that gives every value back exactly as it is written, so that 00501 stays text. */
    private static String typeOf(Set<String> texts) {
        List<String> present =
                texts.stream().filter(text -> !text.equals(HIVE_NULL)).toList();
        return Types.name(Stream.of(Type.Primitive.LONG, Type.Primitive.DATE)
                .filter(type -> !present.isEmpty() && present.stream().allMatch(text -> survives(type, text)))
                .findFirst()
                .orElse(Type.Primitive.STRING));
    }

    private static boolean survives(Type type, String text) {
        try {
            return Values.text(type, Values.parse(type, text)).equals(text);
        } catch (TidemarkException notOfThisType) {
            return false;
        }
    }

    private static Binding binding(Schema schema, Found file) {
        Map<Integer, String> constants = new TreeMap<>();
        file.pathValues.forEach((name, value) -> schema.columns().stream()
                .filter(column -> column.name().equalsIgnoreCase(name) && !file.holds(name) && !value.equals(HIVE_NULL))
                .forEach(column -> constants.put(column.id(), value)));
        return new Binding(false, constants);
    }

    private static Map<String, String> pathValues(String folder, String location) {
        String below = location.startsWith(folder) ? location.substring(folder.length()) : "";
        List<String> names = List.of((Locations.isFileUri(location) ? unescape(below) : below).split("/"));
        Map<String, String> values = new LinkedHashMap<>();
        for (String name : names.subList(0, names.size() - 1)) {
            int equals = name.indexOf('=');
            if (equals > 0) {
                values.put(unescape(name.substring(0, equals)), unescape(name.substring(equals + 1)));
            }
        }
        return values;
    }

    /** Hive leaves a plus as it is, and a percent sign that starts no escape. */
    private static String unescape(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
