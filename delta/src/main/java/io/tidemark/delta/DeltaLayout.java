package io.tidemark.delta;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FieldNames;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to read a table's files.
 *
 * @param storedNames by Parquet's field id, if the table finds its fields by those
 * @param exactPaths see {@link NameHistory}
 * @param zone of the partitions' times that name none, if the table's owner has said
 */
record DeltaLayout(
        String place,
        @Nullable Map<Integer, String> storedNames,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exactPaths,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
    private static final String PREFIX = "delta ";
    private static final Pattern LOCAL_TIME = Pattern.compile("[+-]?[0-9]+-[0-9]+-[0-9]+([ T][0-9:.]+)?");

    static boolean lacksAZone(String time) {
        return LOCAL_TIME.matcher(time).matches();
    }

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
                .forEach(column -> constants.computeIfPresent(column.id(), (_, text) -> constant(column, text)));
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

    /** From the log's text of a partition's value to a binding's. */
    private String constant(Column column, String text) {
        Type type = column.type();
        return switch (type) {
            case Type.Primitive.BINARY -> Values.text(type, text.getBytes(StandardCharsets.UTF_8));
            case Type.Primitive.TIMESTAMP -> text.replace(' ', 'T');
            case Type.Primitive.TIMESTAMPTZ -> lacksAZone(text) ? inZone(column, text) : text.replace(' ', 'T');
            case Type.Primitive.FLOAT, Type.Primitive.DOUBLE -> text.replaceFirst("(?i)inf$", "Infinity");
            default -> text;
        };
    }

    /** As in Spark, a time that the clocks skipped or repeated has the offset from before that change. */
    private String inZone(Column column, String text) {
        if (zone == null) {
            throw ErrorCode.INVALID.error(
                    "The partition " + column.name() + "=" + text + " has a time with no zone, and"
                            + " Delta does not record its writer's. Run `tidemark follow` with --zone, such as --zone UTC, or"
                            + " send \"zone\" to POST /v1/follows. A table that follows already keeps its indexes.");
        }
        String local = Conversions.widening(text.replace(' ', 'T'), Type.Primitive.TIMESTAMP);
        return local
                + ZoneId.of(zone).getRules().getOffset((LocalDateTime) Values.parse(Type.Primitive.TIMESTAMP, local));
    }
}
