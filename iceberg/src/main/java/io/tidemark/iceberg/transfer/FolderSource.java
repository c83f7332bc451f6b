package io.tidemark.iceberg.transfer;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.imports.PathValues;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.store.ImportPolicy;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Reads a folder of Parquet files. Folders named {@code column=value}, as Hive and Spark write them, give columns. */
final class FolderSource {

    private record Found(String location, List<FileField> fields, PathValues path) {}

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
                                location, context.parquet().fieldsOf(location), PathValues.below(folder, location)));
        Schema schema = Schemas.create(columnsOf(files), List.of());
        return new ForeignTable(
                new Description(schema.columns(), List.of(), Map.of()),
                0,
                files.stream()
                        .map(file -> new ForeignTable.File(
                                file.location, file.path.bind(schema, file.fields), new RoaringBitmap()))
                        .toList());
    }

    /** Every column that any file has, and then those that are only in paths. */
    private static List<ColumnDefinition> columnsOf(List<Found> files) {
        Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
        CommonColumns.of(files.stream().flatMap(file -> file.fields.stream()).toList())
                .forEach(column -> columns.put(column.name().toLowerCase(Locale.ROOT), ColumnDefinition.of(column)));
        Map<String, Set<String>> values = new LinkedHashMap<>();
        files.forEach(file -> file.path
                .byName()
                .forEach((name, value) ->
                        values.computeIfAbsent(name, _ -> new HashSet<>()).add(value)));
        values.forEach((name, texts) ->
                columns.putIfAbsent(name.toLowerCase(Locale.ROOT), new ColumnDefinition(name, typeOf(texts), false)));
        return List.copyOf(columns.values());
    }

    /** A type that gives every value back exactly as it is written, so that 00501 stays text. */
    private static String typeOf(Set<String> texts) {
        List<String> present =
                texts.stream().filter(text -> !text.equals(PathValues.NULL)).toList();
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
}
