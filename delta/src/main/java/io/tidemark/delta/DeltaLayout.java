package io.tidemark.delta;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FieldNames;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to read a table's files.
 *
 * @param storedNames by Parquet's field id, if the table finds its fields by those
 * @param exactPaths see {@link NameHistory}
 */
record DeltaLayout(
        String place,
        @Nullable Map<Integer, String> storedNames,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exactPaths) {
    private static final String PREFIX = "delta ";

    static boolean isOne(String layout) {
        return layout.startsWith(PREFIX);
    }

    static DeltaLayout parse(String layout) {
        return DeltaJson.read(layout.substring(PREFIX.length()), DeltaLayout.class);
    }

    String text() {
        return PREFIX + DeltaJson.text(this);
    }

    /** It also binds the fields that the table lacks today, since a restore can bring them back. */
    Binding bind(SourceFile file, Schema schema, List<FileField> fields) {
        if (storedNames != null && fields.stream().allMatch(field -> field.id() == null)) {
            throw new DamagedObjectException(file.location(), "it has no field ids, and its table maps columns by id");
        }
        Map<Integer, String> names = new HashMap<>();
        collect(file, DeltaSchema.ROOT_ID, FileField.Shape.STRUCT, fields, names);
        names.keySet().removeAll(file.partitionValues().keySet());
        Map<Integer, String> constants = new TreeMap<>(file.partitionValues());
        constants.values().removeIf(String::isEmpty);
        schema.columns()
                .forEach(column -> constants.computeIfPresent(column.id(), (_, text) -> constant(column.type(), text)));
        return new Binding(true, constants).withNames(FieldNames.of(names));
    }

    private void collect(
            SourceFile file, int parentId, FileField.Shape parent, List<FileField> fields, Map<Integer, String> names) {
        for (int i = 0; i < fields.size(); i++) {
            FileField field = fields.get(i);
            String stored = switch (parent) {
                case LIST -> "element";
                case MAP -> i == 0 ? "key" : "value";
                default -> storedNameOf(field);
            };
            if (stored != null) {
                int id = DeltaSchema.idOf(parentId, stored);
                if (names.put(id, field.name()) instanceof String other) {
                    throw new DamagedObjectException(
                            file.location(),
                            "its fields '" + other + "' and '" + field.name() + "' cannot be told apart");
                }
                collect(file, id, field.shape(), field.children(), names);
            }
        }
    }

    /** A table that was converted from Iceberg has files in which a dropped field has a present one's name. */
    private @Nullable String storedNameOf(FileField field) {
        if (storedNames == null) {
            return field.name();
        }
        if (field.id() != null && storedNames.get(field.id()) instanceof String name) {
            return name;
        }
        return storedNames.values().stream().anyMatch(field.name()::equalsIgnoreCase) ? null : field.name();
    }

    /** From the log's text of a partition's value to a binding's. Older writers give a time no zone, which is taken for UTC. */
    private static String constant(Type type, String text) {
        return switch (type) {
            case Type.Primitive.BINARY -> Values.text(type, text.getBytes(StandardCharsets.UTF_8));
            case Type.Primitive.TIMESTAMP -> text.replace(' ', 'T');
            case Type.Primitive.TIMESTAMPTZ -> text.replace(' ', 'T') + (text.matches(".*[ T][0-9:.]+") ? "Z" : "");
            case Type.Primitive.FLOAT, Type.Primitive.DOUBLE -> text.replaceFirst("(?i)inf$", "Infinity");
            default -> text;
        };
    }
}
